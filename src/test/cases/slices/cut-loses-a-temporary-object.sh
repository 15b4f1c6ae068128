# Right: a cut moves back to before a session's temporary table, and a loss makes no false regression. --slices and --from cut in the same way.
# Takes: plain use with --slices or --from, or an ordinary fault in a whole replay: SELECT INTO TEMP, CREATE TABLE pg_temp.x, CREATE TEMP VIEW or CREATE TEMP SEQUENCE, and one lost connection.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (0)'
{
  echo 'SELECT * INTO TEMP picked FROM t; CREATE TABLE pg_temp.scratch (id int); CREATE TEMP VIEW recent AS SELECT max(id) FROM t;'
  repeat 30 'INSERT INTO t VALUES (@)'
  echo 'TABLE picked; TABLE scratch; TABLE recent;'
} >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --until 40 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
trigger q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
(expect consistent --resume) >"$W/seen" ||
  fail "$(cat "$W/seen") on an unchanged server: $(r mismatches "$(jq -r .run "$W/run.json")" | jq -r .actual.message | paste -sd';')"
