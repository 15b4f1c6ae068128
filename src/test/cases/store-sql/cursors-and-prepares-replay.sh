# Cursors that are opened before other sessions' commits and their own transaction's writes, prepares with no Sync, and draws under OFFSET and coalesce.
# Right: the answers of PostgreSQL under REPEATABLE READ, and a consistent replay. Promises S1, S8, B2.
. "$CASES_LIB"
servers
store
start
client() {
  timeout 100 "$PY" - "$1" <<'PY' 2>&1
import asyncio, asyncpg, sys
async def main():
    a, b = [await asyncpg.connect(sys.argv[1]) for _ in range(2)]
    await a.execute("CREATE TABLE t (id int PRIMARY KEY, n int); CREATE SEQUENCE s; INSERT INTO t VALUES (1, 1), (2, NULL), (3, 3)")
    async with a.transaction(isolation="repeatable_read"):
        first = await a.cursor("SELECT * FROM t ORDER BY id")
        await b.execute("INSERT INTO t VALUES (4, 4)")
        await a.execute("UPDATE t SET n = 9 WHERE id = 1")
        second = await a.cursor("SELECT * FROM t ORDER BY id")
        print(await first.fetch(1))
        await a.execute("DELETE FROM t WHERE id = 3")
        print(await second.fetch(9), await first.fetch(9))
    prepared = await a.prepare("SELECT n FROM t WHERE id = $1")
    await b.execute("UPDATE t SET n = 5 WHERE id = 4")
    print(await prepared.fetchval(4))
    print(await a.fetch("SELECT coalesce(n, nextval('s')), nextval('s') FROM t ORDER BY id OFFSET 1"))
    try:
        async with a.transaction(readonly=True):
            await a.fetch("SELECT nextval('s')")
    except asyncpg.PostgresError as error:
        print(error.sqlstate)
    print(await a.fetchval("SELECT nextval('s')"), "done")
asyncio.run(main())
PY
}
right=$(client "$DIRECT") got=$(client "$GW")
[[ $right == *done ]] || fail "set-up: $right"
[ "$got" = "$right" ] || fail "got $(xargs <<<"$got"), and from PostgreSQL $(xargs <<<"$right")"
stop
expect consistent
