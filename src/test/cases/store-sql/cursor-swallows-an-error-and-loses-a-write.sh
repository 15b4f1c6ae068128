# A transaction inserts a row, fetches the first rows of a cursor over a list of keys, and commits. The list's rows take over an eighth of the gateway's heap.
# No call gets an error, yet the row is gone: only the COMMIT's tag says ROLLBACK. Right: the row is stored, or the client gets an error. Promises S1, S8, S10.
# With CONTROL=1 the list is a third as long.
# Cause: SelectPlan.emit calls Portal.ready, which answers the fetch with PortalSuspended. Only then does emitAfter reserve memory. Its 53200 aborts the
# transaction, and goes to a fetch that has been answered. Portal.finish does not pass on the error of a statement that has ended.
. "$CASES_LIB"
store
heap 512 production-gateway
q "$GW" -c 'CREATE TABLE document (id int PRIMARY KEY, body text)' -c 'CREATE TABLE payment (id int PRIMARY KEY)' || fail "set-up: no tables"
timeout 100 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 250 || echo 750)" <<'PY'
import asyncio, asyncpg, sys
async def main():
    c = await asyncpg.connect(sys.argv[1])
    for n in range(750):
        await c.execute("INSERT INTO document VALUES ($1, $2)", n, "x" * 100_000)
    keys = ", ".join(map(str, range(int(sys.argv[2]))))
    try:
        async with c.transaction():
            await c.execute("INSERT INTO payment VALUES (1)")
            cursor = await c.cursor(f"SELECT * FROM document WHERE id IN ({keys})")
            await cursor.fetch(5)
    except asyncpg.OutOfMemoryError:
        return print("the client got 53200")
    if await c.fetchval("SELECT count(*) FROM payment") != 1:
        return "the transaction got no error, and its row is lost"
sys.exit(asyncio.run(main()))
PY
