# SHOW could succeed with no row

**Found by** an independent model-run test of the fixes to the store's memory.

**How it showed.** The gateway's memory was full, and a client was over 2 MiB behind. A `SHOW` later in its query succeeded with no row.

**Cause.** `Portal.row` left out a row that had no room, and interrupted the statement under way. `SHOW` runs outside `LiveTransaction`, so nothing failed.

**Fix.** Such a `SHOW` fails with 53200, as a `SELECT` does. Sending the row regardless would let a query of many `SHOW`s pass the memory's limit.

**Test.** `store-sql/show-loses-its-row`.
