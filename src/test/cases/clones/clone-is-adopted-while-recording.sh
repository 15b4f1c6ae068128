# `adopt` verifies, tops up and digests a clone while the capture records, and a second one after the stop only adds the last rows.
# One from inside the window must wait for the stop. An edited one is refused, as after a stop.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup; busy
start_without_copy; work
inside=$(now)
recover lsn "$inside"
refused "adopt it after 'reprise capture stop c'"
recover time "$(recover_to time)"
q "$CLONE" -c 'DELETE FROM account WHERE id = 7'
refused 'someone has written to'
recover time "$(recover_to time)"
use_ids 300
adopt
jq -e '.commits_applied > 0 and .first_request == 1 and .finished == false' "$W/adopt.json" >/dev/null || fail "no top-up: $(cat "$W/adopt.json")"
applied=$(jq .commits_applied "$W/adopt.json")
work; calm; stop
expect refused
adopt
jq -e ".commits_applied == $applied and .finished" "$W/adopt.json" >/dev/null || fail "it was not taken up: $(cat "$W/adopt.json")"
expect consistent
jq -e '.final_state == "equal" and (.reason | contains("Not compared") | not)' "$W/run.json" >/dev/null || fail "not all was compared: $(jq .reason "$W/run.json")"
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
expect regressions
