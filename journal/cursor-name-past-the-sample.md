# Cursors' names past a result's sample were compared as they were

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A pooled session, which had opened an unnamed cursor before the capture, read 100 rows with a refcursor each. A replay on an unchanged server gave `regressions` for the cursors' names.

**Cause.** `replay/UnnamedPortals`, `returnedBy`, finds production's names only in the 2 KiB sample. Later ones keep the test server's numbers, and no doubt covers them.

**Fix.** The gateway records the first 256 names of a result with a column of cursors, wherever they lie (`raw/PortalNames`). Later ones are paired by the distance between the two servers' counters.
That replaces the exception for such names in censored samples. A session also forgot all but its last 1,024 names while their cursors were open, and now does so only between transactions.
Past the 256th name of one result, changed code that opens more cursors for each row is still a mismatch.

**Tests.** `replay/cursor-name-past-the-sample` and `replay/fetch-from-any-of-many-cursors`.
