# A procedure's commits went unnoticed

**Found by** an independent model-run test of the gateway. On PostgreSQL 18 the capture was complete, and an unchanged server gave regressions.

**Cause.** The transaction was marked by the constant `'now'` in a parsed statement. The server parses that afresh after a change of the search path, or any new schema.

**Fix.** The mark is a portal of an empty statement, which ends with its transaction whatever else happens.

**Cost.** The procedure can see that portal in `pg_cursors`.

**Test.** `proxy/commit-in-a-procedure-goes-unnoticed`.
