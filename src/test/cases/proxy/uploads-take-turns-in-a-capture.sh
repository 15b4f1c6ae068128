# During a capture, clients send more large parameters than the gateway has room for: at once, and in one pipeline.
# Right: they take turns, and all are recorded.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE document (bytes int)'; cluster; heap 256 production-gateway; start
"$PY" - "$GW" <<'PY' || exit 1
import psycopg2, struct, sys, threading
from _wire import SYNC, Wire, execute, message, parse
def upload(size):
    return parse("", "INSERT INTO document VALUES (length($1::bytea))") + message(b"B", struct.pack("!HHHHI", 0, 1, 1, 1, size) + bytes(size + 2)) + execute("")
hog, client = (Wire(psycopg2.connect(sys.argv[1], sslmode="disable")) for _ in range(2))
# The start of one message takes all the room, until its client leaves.
hog.say(SYNC, upload(22_300_000)[:1000])
client.say(SYNC, upload(1_000_000)[:1000])
threading.Thread(target=hog.socket.shutdown, args=[2]).start()
assert client.say(upload(1_000_000)[1000:], SYNC) == "1 2 C:INSERT 0 1 Z:I"
hog = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
hog.say(SYNC, upload(20_000_000)[:1000])
assert client.say(upload(1_000_000) * 10, SYNC).count("INSERT 0 1") == 10
PY
stop
expect consistent
