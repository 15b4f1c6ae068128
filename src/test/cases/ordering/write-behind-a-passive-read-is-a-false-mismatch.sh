# Sessions read hot rows passively, and some send a slow write right behind such a read, whose reply then waits for it.
# Right: a write that follows a passive read in one round trip gives no other read a false mismatch.
. "$CASES_LIB"
export REPRISE_ALWAYS_PASSIVE=1
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE a (id int PRIMARY KEY, n int); INSERT INTO a SELECT i, 0 FROM generate_series(0, 5) i; CREATE TABLE log (id bigint PRIMARY KEY)'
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
    wire.say(parse("read", "SELECT n, $1::bigint FROM a WHERE id = $2"),
             parse("log", "INSERT INTO log SELECT $1::bigint FROM generate_series(1, 60000) HAVING count(*) > 0"), SYNC)
    while time.time() < end:
        if number < 3:
            wire.say(simple(f"UPDATE a SET n = n + 1 WHERE id = {2 * number + random.randrange(2)}"))
            time.sleep(0.002)
            continue
        for _ in range(2): wire.say(read(), execute(""), SYNC)
        if random.random() < 0.15: wire.say(read(), execute(""), bind("log", random.getrandbits(60)), execute(""), SYNC)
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
