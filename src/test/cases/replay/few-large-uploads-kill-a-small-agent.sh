# Eight sessions each store a file of 16 MB. The agent has 128 MiB, the least that `up` gives, or 512 with CONTROL=1.
# Right: the replay is `consistent`, and all nodes run. Promises R20, R2.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
store
agent=512
trigger eval agent=128
sed -i -E -e '/^name = .*store/a heap_mib = 1024' -e '/^name = .*(gateway|recorder|planner)/a heap_mib = 512' "$W/cluster/cluster.toml"
heap $agent agent
q "$GW" -c 'CREATE TABLE files (id int PRIMARY KEY, body bytea)' || fail "set-up: the table"
start
"$PY" - "$GW" <<'PY' || fail "set-up: the uploads"
import psycopg2, random, sys, time
for id in range(8):
    session = psycopg2.connect(sys.argv[1])
    session.autocommit = True
    session.cursor().execute("INSERT INTO files VALUES (%s, %s)", (id, random.randbytes(16_000_000)))
    session.close()
    time.sleep(1.5)
PY
stop
r plan c >/dev/null 2>&1 || fail "set-up: the plan"
replay_unless_a_heap_fills --speed max
