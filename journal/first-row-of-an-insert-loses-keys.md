# An insert whose client read one row lost the other rows' keys

Found by an independent model-run test of clients and connectors on PostgreSQL.

**How it showed.** asyncpg's `fetchval` and `fetchrow` execute with a limit of one row. After a multi-row `INSERT … RETURNING` with a `gen_random_uuid()` key, a replay on an unchanged server gave the other rows new keys. The verdict was `regressions`, even with row changes.

**Cause.** A suspended portal's row count is what was fetched, not what was written. `objects/Values` takes the one returned value for all of them, and then calls that known.

**Fix.** A suspended write's result counts as whole only if the statement lists that many rows, or gives one at most. Otherwise the values come from the row changes or the surviving rows, or are in doubt.

**Test.** `proxy/first-row-of-an-insert-loses-keys`.
