# A clone that was recovered to the printed time, while production kept writing, replays as consistent, and again from a new copy.
# A change that only the final rows show is a regression, and a crash of the clone's server loses no unlogged rows.
# The adopted clone also serves after pg_upgrade, once the writes that bypassed the gateways are accepted as untested.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup; busy
start_without_copy; work; calm
q "$GW" -c "INSERT INTO cache (value) VALUES ('c')"; work; stop
expect refused
recover time "$(recover_to time)"
use_ids 3000
adopt
jq -e '.commits_applied > 0 and .first_request == 1' "$W/adopt.json" >/dev/null || fail "no top-up: $(cat "$W/adopt.json")"
expect consistent
jq -e '.final_state == "equal" and (.reason | contains("Not compared") | not)' "$W/run.json" >/dev/null || fail "not all was compared: $(jq .reason "$W/run.json")"
pg "$OLD/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$OLD" test "$TP"
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
expect regressions
jq -e '.mismatches == 0 and .final_state == "different"' "$W/run.json" >/dev/null || fail "the final state did not show it"
upgrade
expect_consistent_once_upgraded
