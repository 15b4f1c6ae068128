# A cut lost temporary objects

**Found by** an independent model-run test of resuming. Temporary views, `SELECT INTO TEMP` and tables in `pg_temp` were missing behind a cut.

**Cause.** Only `CREATE TEMP TABLE` with a bare name kept cuts away. Other forms were run again in a session that then ended.

**Fix.** Every form keeps cuts away until its session disconnects. Captures that are stored keep their index.

**Cost.** Fewer cuts beside such sessions.

**Tests.** `slices/cut-loses-a-temporary-object`, `slices/cut-loses-a-table-that-a-with-query-made`.
