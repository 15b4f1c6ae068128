# Right: a session keeps its prepared statements across a cut, or the cut moves back, and a loss makes no false regression. --slices and --from cut in the same way.
# Takes: plain use with --slices or --from, or an ordinary fault in a whole replay: PREPARE of a SELECT *, a migration that adds a column, and one lost connection.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
a.execute("PREPARE one AS SELECT * FROM t WHERE id = $1")
a.execute("EXECUTE one(0)")
b.execute("ALTER TABLE t ADD note text")
for i in range(1, 31):
    b.execute(f"INSERT INTO t VALUES ({i})")
try:
    a.execute("EXECUTE one(0)")
except psycopg.errors.FeatureNotSupported:
    a.execute("DEALLOCATE one")
PY
stop
r replay c --speed max --until 40 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
trigger q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
(expect consistent --resume) >"$W/seen" ||
  fail "$(cat "$W/seen") on an unchanged server: $(r mismatches "$(jq -r .run "$W/run.json")" | jq -r '"\(.statement) gave rows for \(.expected.sql_state)"' | paste -sd';')"
