# Right: a session keeps its prepared statements across a cut, or the cut moves back, so one lost connection costs only time.
# Takes: plain use with --slices or --from, or an ordinary fault in a whole replay: a migration drops a column that a pooled session once prepared a statement on, and never runs again.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY, old int); INSERT INTO t VALUES (0)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
a.execute("PREPARE one AS SELECT old FROM t WHERE id = $1")
a.execute("EXECUTE one(0)")
b.execute("ALTER TABLE t DROP old")
for i in range(1, 31):
    a.execute(f"INSERT INTO t VALUES ({i})")
PY
stop
r replay c --speed max --until 40 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
trigger q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
(expect consistent --resume) >"$W/seen" || fail "$(cat "$W/seen"): $(jq -r .reason "$W/run.json")"
