# Right: a read outside a block whose Bind is flushed, and whose Execute comes later, is no mismatch on an unchanged server.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT i, 0 FROM generate_series(0, 5) i'
cluster
start
"$PY" - "$GW" <<'PYTHON' || fail "the clients failed"
import multiprocessing, psycopg2, random, struct, sys, time
from _wire import SYNC, Wire, execute, message, parse, simple
def bind(name, *values):
    cells = b"".join(struct.pack("!I", len(it)) + it for it in [str(value).encode() for value in values])
    return message(b"B", f"\0{name}\0".encode() + struct.pack("!HH", 0, len(values)) + cells + b"\0\0")
def read(): return bind("read", random.getrandbits(40), random.randrange(6))
def client(number):
    wire = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
    wire.say(parse("read", "SELECT n, $1::bigint FROM a WHERE id = $2"), SYNC)
    while time.time() < end:
        if number < 3:
            wire.say(simple(f"UPDATE a SET n = n + 1 WHERE id = {2 * number + random.randrange(2)}"))
            time.sleep(0.002)
            continue
        for _ in range(2): wire.say(read(), execute(""), SYNC)
        wire.socket.sendall(read() + message(b"H", b""))
        time.sleep(0.003)
        wire.say(execute(""), SYNC)
end = time.time() + 14
clients = [multiprocessing.Process(target=client, args=[number]) for number in range(6)]
for each in clients: each.start()
for each in clients: each.join()
sys.exit(any(each.exitcode for each in clients))
PYTHON
stop
expect 'consistent|inconclusive|regressions'
jq -c '{requests, mismatches, undecidable}' "$W/run.json"
[ "$(jq .mismatches "$W/run.json")" = 0 ] || fail "mismatches on an unchanged server"
