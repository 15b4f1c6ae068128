# Right: a sliced run in which a process of the test server crashed is not `consistent`, though the slice's next try passes.
# Takes: a workload that now and then makes the new server use too much memory, so that the kernel kills a backend.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
{ repeat 20 'INSERT INTO t VALUES (@)'; echo 'SELECT pg_sleep(8);'; repeat 20 'INSERT INTO t VALUES (-@)'; } >"$W/load.sql"
capture -f "$W/load.sql"
kill_backend() {
  local sleeper="pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ '^SELECT pg_sleep[(]8'"
  await finds "$SERVER" "$sleeper"
  crash "$(q "$SERVER" -c "SELECT min(pid) FROM $sleeper")"
}
trigger kill_backend &
killer=$!
expect "$(when inconclusive consistent)" --slices 2
wait $killer || exit 1
[ -n "${CONTROL:-}" ] || jq -r .reason "$W/run.json" | grep -q '^a process of the test server crashed' || fail "another reason: $(summary)"
