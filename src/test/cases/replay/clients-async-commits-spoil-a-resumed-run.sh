# A client has set synchronous_commit off. The unchanged test server stops abruptly, and loses the commits since its WAL writer was halted.
# CONTROL=1 leaves out the SET. Right: the run goes on, and is `consistent`. Promises PS8, R19.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE event (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<PY
$(trigger echo "a.execute('SET synchronous_commit = off')")
for i in range(1500):
    a.execute('INSERT INTO event VALUES (%s)', (i,)); time.sleep(.012)
PY
stop
r replay c --json >"$W/run.json" 2>"$W/run.log" &
run=$!
has_event() { q "${SERVER%/*}/$(q "$SERVER" -c "SELECT max(datname) FROM pg_database WHERE datname ~ '^reprise_.*_[0-9]{3}$'")" -c "SELECT 1 FROM event WHERE id = $1" 2>/dev/null | grep -q 1; }
await grep -q "into the new database" "$W/run.log"
await has_event 0
PYTHONPATH=${CASES_LIB%/*} "$PY" -c "import _wait; _wait.halt($(q "$SERVER" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))"
await has_event 700
pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop
start_server "$NEW" test "$TP"
wait "$run"
jq -e '.attempts > 1' "$W/run.json" >/dev/null || fail "set-up: the fault missed the run"
jq -e '.verdict == "consistent"' "$W/run.json" >/dev/null || fail "$(jq -r '"\(.verdict): \(.reason)"' "$W/run.json")"
