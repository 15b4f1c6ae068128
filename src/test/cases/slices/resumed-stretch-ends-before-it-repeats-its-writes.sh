# Right: `--resume` finishes a `--from` stretch, and an unchanged server is `consistent`.
# Takes: the command is killed while it compares a stretch's last rows, and then `--resume`.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT -g, g FROM generate_series(1, 600000) g'
capture < <(for i in 1 2 3; do echo 'BEGIN;'; repeat 7 "INSERT INTO t VALUES ($i@, 0)"; echo 'SELECT pg_sleep(2); COMMIT;'; done)
on_test() { finds "$SERVER" "pg_stat_activity WHERE datname LIKE 'reprise_c%' AND $1"; }
options='--from 11 --until 20'
kill_at_the_end() {
  "$REPRISE" replay c --speed max $options >"$W/first.log" 2>&1 &
  local command=$!
  await on_test "wait_event = 'PgSleep'"
  session=$(q "$SERVER" -c "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
  await has_ended "$session"
  crash $command
  options=--resume
}
trigger kill_at_the_end
r replay c --json $options >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent"' "$W/run.json" >/dev/null || fail "expected consistent, got $(jq -r '"\(.verdict): \(.reason // .error)"' "$W/run.json")"
