# Right: no mismatch. A parameter is text by its first use, and is cast to a key's type in its second. The read must follow the commit to that row.
# Takes: plain use: asyncpg, and a parameter that is used as text and also as `$1::int`.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE orders (id int PRIMARY KEY, state text)' -c "INSERT INTO orders VALUES (42, 'new')"
cluster; start
"$PY" - "$GW" <<'PY' || fail "set-up: the clients failed"
import asyncio, asyncpg, os, sys
async def main():
    a, b = [await asyncpg.connect(sys.argv[1]) for _ in 'ab']
    await a.execute('SELECT pg_sleep(2)')
    await a.execute("UPDATE orders SET state = 'paid' WHERE id = 42")
    key = '$1::text::int' if os.environ.get('CONTROL') else '$1::int'
    await b.fetch(f"SELECT 'order-' || $1, state FROM orders WHERE id = {key}", '42')
    await a.close(); await b.close()
asyncio.run(main())
PY
stop
no_false_alarm 0
