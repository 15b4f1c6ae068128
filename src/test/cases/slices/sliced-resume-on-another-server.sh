# Right: a sliced run that is stopped, and resumed on a server of another version, is not `consistent`.
# Takes: plain use: `up --test` between the stop and `--resume`. The control is on the new version from its start.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
# PostgreSQL 16 changed the scale of these powers. The sleep keeps the last slice going.
{ repeat 10 'SELECT 10.0 ^ -18 + @'; repeat 60 'INSERT INTO t VALUES (@)'; echo 'SELECT pg_sleep(8);'; repeat 5 'INSERT INTO t VALUES (-@)'; } >"$W/load.sql"
capture -f "$W/load.sql"
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null
after_finish() { pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
start_server "$P18" newer $((PORT + 92))
how='--slices 2'
begin_on_the_former() {
  "$REPRISE" replay c --speed max --slices 2 >"$W/first.log" 2>&1 & local pid=$!
  await replay_has '.waiting_for | test("^1 of 2 slices finished")'
  kill -TERM $pid; wait $pid
  how=--resume
}
trigger begin_on_the_former
r up --test "${SERVER/$TP/$((PORT + 92))}" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
expect "$(when inconclusive regressions)" $how
[ -n "${CONTROL:-}" ] || jq -r .reason "$W/run.json" | grep -q '^the test server changed during the run' || fail "another reason: $(summary)"
