# asyncpg's fetchval runs an INSERT of three rows with random keys, and reads only the first row that it returns.
# A replay on an unchanged server gives the other two rows new keys, and reports a regression, even with row changes. Right: no mismatch. Promise: B2, B3.
# Cause: objects/Values takes the rows that were fetched for the rows that were written, so one key counts as all of them.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int)'
cluster
start
"$PY" - "$GW" "$(trigger echo first)" <<'PY' || fail "set-up: the client failed"
import asyncio, asyncpg, sys
async def main():
    session = await asyncpg.connect(sys.argv[1])
    await (session.fetchval if sys.argv[2] else session.fetch)("INSERT INTO t (n) VALUES (1), (2), (3) RETURNING id")
    await session.fetch("SELECT * FROM t ORDER BY n")
asyncio.run(main())
PY
stop
no_false_alarm 0
