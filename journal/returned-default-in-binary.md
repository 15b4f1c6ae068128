# A default that was returned in binary was handed out as hex

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** asyncpg ran `INSERT … RETURNING *` on a table with a made-up default of a range, array, interval, time, timetz or inet type, such as `tstzrange(clock_timestamp(), NULL)` or `inet_client_addr()`. On an unchanged server the insert failed with 22P02, 22007 or 22023, and gave `regressions`. An xid8 from `pg_current_xact_id()` was stored as 0.

**Cause.** `objects/Values` turns the returned bytes into input text with `Display.binary`, which gives hex for any type that it does not know.

**Fix.** `InputText` takes a returned value only if it can be written exactly. Otherwise it comes from the row changes or the surviving rows, or is in doubt.

**Test.** `proxy/returned-default-in-binary`.
