# Class: HARM
# Right: clients whose drivers cache prepared statements work through a gateway as they do directly (PP2).
# Takes: plain use: sessions that each cache the same 512 of an ORM's statements. The heap here only scales it down. No capture is needed.
# Memory: 5 GB
. "$CASES_LIB"
servers '-c max_connections=200'
setup -c "CREATE TABLE orders (id int PRIMARY KEY, $(seq -f 'column_%g int' -s , 60))"
cluster; heap 128 production-gateway
url=$DIRECT; trigger declare -g url="$GW"
"$PY" - "$url" <<'PY' || exit 1
import asyncio, asyncpg, sys
columns = ", ".join(f'"orders"."column_{i}"' for i in range(1, 61))
async def main():
    pool = []
    try:
        while len(pool) < 48:
            pool.append(await asyncpg.connect(sys.argv[1], statement_cache_size=512, command_timeout=60))
            for i in range(512):
                await pool[-1].fetch(f'SELECT {columns} FROM "orders" WHERE "orders"."id" = $1 LIMIT {i + 1}', 1)
    except Exception as error:
        await asyncio.sleep(2)
        sys.exit(f"session {len(pool)} got {type(error).__name__}, and {sum(it.is_closed() for it in pool)} sessions were cut off")
asyncio.run(main())
PY
all_running
