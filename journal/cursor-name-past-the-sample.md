# Cursors' names past a result's sample were compared as they were

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** A pooled session, which had opened an unnamed cursor before the capture, read 100 rows with a refcursor each. A replay on an unchanged server gave `regressions` for the cursors' names.

**Cause.** `replay/UnnamedPortals`, `returnedBy`, finds production's names only in the 2 KiB sample. Later ones keep the test server's numbers, and no doubt covers them.

**Test.** `pg-clients/cursor-name-past-the-sample`.
