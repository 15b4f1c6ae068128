# The pg_dump on the PATH is a script that runs the real one as its child, as `docker run` or `sudo` does. The server is 20 ms away and has 2,000 routines,
# so the dump takes 40 s. Each try of the start is ended as "a connection to the server was lost". Right: the start succeeds. CONTROL=1 uses no script.
# Cause: base/Dump takes only the script's own processor time for progress, and server/LinkWatch finds a busy dump's session waiting for its client.
. "$CASES_LIB"
servers
repeat 2000 'CREATE FUNCTION f@() RETURNS int LANGUAGE sql RETURN @' | setup
"$PY" - $((PORT + 92)) "$PP" <<'PY' 2>/dev/null &
import asyncio, sys
async def serve(client, to_client):
    server, to_server = await asyncio.open_connection("127.0.0.1", sys.argv[2])
    async def relay(source, sink):
        while data := await source.read(1 << 20):
            await asyncio.sleep(0.02 if source is client else 0)
            sink.write(data)
            await sink.drain()
        sink.close()
    await asyncio.gather(relay(client, to_server), relay(server, to_client), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", sys.argv[1])).serve_forever()
asyncio.run(main())
PY
relay=$!
after_finish() { kill $relay; }
until q "${DIRECT/$PP/$((PORT + 92))}" -c 'SELECT 1' >/dev/null 2>&1; do sleep 0.2; done
cluster "${DIRECT/$PP/$((PORT + 92))}"
mkdir "$W/bin"
printf '#!/bin/bash\n%s "$@"\n' "$(command -v pg_dump)" >"$W/pg_dump"
trigger install "$W/pg_dump" "$W/bin"
PATH=$W/bin:$PATH timeout 140 "$REPRISE" capture start c >"$W/start.log" 2>&1 || fail "capture start ended with $?: $(grep -c 'was lost' "$W/start.log") tries lost a connection"
! grep 'was lost' "$W/start.log" || fail "a healthy connection was taken for lost"
