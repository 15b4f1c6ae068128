# Right: a gateway with no room for a commit that is open at its cut leaves the slice to the command, which says so.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'CREATE TABLE bulk (id int PRIMARY KEY, note text)'
r up --base-port "$PORT" --gateways 1 --agents 1 --planners 1 --production "$DIRECT" --test "$SERVER" --test-databases 2 >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
heap 256 'test.*gateway'
GW=$(r status --json | jq -r .production)
start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
for n in range(70):
    if n == 10:
        a.execute("BEGIN"); a.execute("INSERT INTO bulk SELECT n, repeat('x', 1000) FROM generate_series(1, 6000) n")
    if n == 60:
        a.execute("COMMIT")
    b.execute(f"INSERT INTO t VALUES ({n})")
PY
stop
expect consistent --slices 2
[ "$(jq .slices "$W/run.json")" = 2 ] || fail "it had $(jq .slices "$W/run.json") slices"
grep -q 'the command itself prepares .* too large for its heap' "$W/run.log" || fail "the command did not take over: $(tail -3 "$W/run.log")"
all_running
