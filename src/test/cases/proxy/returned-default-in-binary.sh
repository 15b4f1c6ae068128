# asyncpg, which reads results in binary, inserts a row whose period defaults to a range from clock_timestamp(), with RETURNING.
# Its replay on an unchanged server fails with 22P02. Right: no mismatch. Promise: B2, B3.
# Cause: objects/Values.column turns the returned value into text with Display.binary, which gives hex for a type that it does not know, such as a range, an array or an interval.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, period tstzrange DEFAULT tstzrange(clock_timestamp(), NULL))'
cluster
start
"$PY" - "$GW" "$(trigger echo ', period')" <<'PY' || fail "set-up: the client failed"
import asyncio, asyncpg, sys
async def main():
    session = await asyncpg.connect(sys.argv[1])
    await session.fetch("INSERT INTO t (id) VALUES (1) RETURNING id" + sys.argv[2])
asyncio.run(main())
PY
stop
no_false_alarm 0
