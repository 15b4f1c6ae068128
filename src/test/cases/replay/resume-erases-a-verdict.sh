# A change gives a mismatch and then a far too slow statement, so the run ends early as `regressions`. `replay --resume` cannot go on with it,
# and yet replaces its verdict: `runs`, `report` and junit.xml then say `inconclusive`, and blame a lost gateway.
# Right: the run keeps its verdict and its reason. Promises R5, R12, V14.
# Cause: Replays.unlessFinished keeps only a result that has a final state, and does not ask whether it is resumable.
. "$CASES_LIB"
servers
setup -c "CREATE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 1'" -c "CREATE FUNCTION stock() RETURNS int LANGUAGE sql AS 'SELECT 1'"
# A query that is all of its transaction would be cancelled, and the run would go on.
capture -c 'SELECT price()' -c "SET statement_timeout = '3s'" -c BEGIN -c 'SELECT 1' -c 'SELECT stock()' -c COMMIT
change -c "CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 2'" \
  -c "CREATE OR REPLACE FUNCTION stock() RETURNS int LANGUAGE sql AS 'SELECT 1 FROM pg_sleep(600)'"
expect regressions
jq -e '.final_state == "unknown"' "$W/run.json" >/dev/null || fail "set-up: the run did not end early"
trigger r replay c --resume >/dev/null 2>&1
r report "$(jq -r .run "$W/run.json")" --json >"$W/report.json" 2>/dev/null
jq -e '.verdict == "regressions"' "$W/report.json" >/dev/null || fail "the run is now $(jq -r '.verdict + ": " + .reason' "$W/report.json")"
