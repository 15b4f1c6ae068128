# SHOW can succeed with no row

**Found by** an independent model-run test of the fixes to the store's memory.

**How it shows.** The gateway's memory is full, and a client is over 2 MiB behind. A `SHOW` later in its query succeeds with no row.

**Cause.** `Portal.row` leaves out a row that has no room, and interrupts the statement under way. `SHOW` runs outside `LiveTransaction`, so nothing fails.

**Test.** `store-sql/show-loses-its-row`.
