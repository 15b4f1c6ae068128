# A pooled asyncpg session has prepared an UPDATE, and a migration then widens its column from int to bigint, all before the capture.
# On production the statement keeps its int parameter and works. Its replay on an unchanged server fails with 08P01.
# Right: no mismatch. Promise: B2, B3.
# Cause: the client left the parameter's type to the server. The replay parses the text afresh, the server infers bigint, and the captured four bytes do not fit.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
cluster
"$PY" - "$GW" "$(trigger echo widen)" <<'PY' || fail "set-up: the client failed"
import asyncio, asyncpg, os, subprocess, sys
async def main():
    pooled, migration = [await asyncpg.connect(sys.argv[1]) for _ in range(2)]
    update = "UPDATE t SET n = $1 WHERE id = 1"
    await pooled.execute(update, 5)
    if sys.argv[2]:
        await migration.execute("ALTER TABLE t ALTER n TYPE bigint")
    subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True, capture_output=True)
    await pooled.execute(update, 6)
asyncio.run(main())
PY
stop
no_false_alarm 0
