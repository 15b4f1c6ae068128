# Production's URL names a session-mode pooler that passes replication connections on. A small router stands in for that:
# replication goes to the server, and all else to PgBouncer, which keeps a session's temporary slot after its client has gone.
# Right: after the stop, production has no slot of Reprise's.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB -c max_replication_slots=10"
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, v text)'
pooler
"$PY" - $((PORT + 93)) "$PP" $((PORT + 92)) <<'P' 2>/dev/null &
import asyncio, sys
own, server, pooler = map(int, sys.argv[1:])
async def pump(source, sink):
    try:
        while data := await source.read(65536):
            sink.write(data)
            await sink.drain()
    finally:
        sink.close()
async def serve(reader, writer):
    while True:
        size = await reader.readexactly(4)
        body = await reader.readexactly(int.from_bytes(size, "big") - 4)
        if len(body) != 4:
            break
        writer.write(b"N")
    back, forth = await asyncio.open_connection("127.0.0.1", server if b"\0replication\0" in body else pooler)
    forth.write(size + body)
    await asyncio.gather(pump(reader, forth), pump(back, writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", own)).serve_forever()
asyncio.run(main())
P
router=$!
after_finish() { kill "$router"; }
ROUTER=${DIRECT/$PP/$((PORT + 93))}
await answers "$ROUTER"
cluster "$ROUTER"
start
q "$GW" -c "INSERT INTO t (v) VALUES ('a')"
[ "$(q "$DIRECT" -c 'SELECT count(*) > 0 FROM pg_replication_slots')" = t ] || fail "the capture has no slot: $(cat "$W/start.log")"
r capture stop c || fail "the stop failed"
no_slot() { [ -z "$(q "$DIRECT" -c 'SELECT slot_name FROM pg_replication_slots')" ]; }
await no_slot
