# A clone from the middle of the window gives a stretch, from there to the capture's end. Production's transaction IDs have wrapped around.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
EPOCH=3
archiving_servers; accounts; backup; busy
start_without_copy; work; work
middle=$(now)
work; calm; work; stop
recover lsn "$middle"
use_ids 3000
adopt
jq -e '.first_request > 12' "$W/adopt.json" >/dev/null || fail "it is not from inside: $(cat "$W/adopt.json")"
expect consistent
jq -e '.final_state == "equal"' "$W/run.json" >/dev/null || fail "the final state was not compared"
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
expect regressions
