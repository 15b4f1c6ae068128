# ANALYZE does a clone no harm.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c 'CREATE TABLE import (day int) PARTITION BY LIST (day); CREATE TABLE import_1 PARTITION OF import FOR VALUES IN (1); DROP TABLE import_1'
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
adopt
trigger q "$CLONE" -c ANALYZE
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent"' "$W/run.json" >/dev/null || fail "$(jq -r '"\(.verdict): \(.reason // .error)"' "$W/run.json" | cut -c1-120)"
