# Version 18 stores other values in a generated column than production did, so the run is not consistent. It is not if the clone is adopted first and upgraded then.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c "CREATE TABLE note (id int PRIMARY KEY, body text, words tsvector GENERATED ALWAYS AS (to_tsvector('german', body)) STORED)"
backup; start_without_copy
q "$GW" -c "INSERT INTO note VALUES (1, 'Muenchen Gruesse Lehrerinnen')"
stop
recover lsn "$(recover_to lsn)"
if [ -z "${CONTROL:-}" ]; then upgrade; adopt; else adopt; upgrade; fi
expect 'consistent|inconclusive|regressions'
there=$(q "$DIRECT" -c 'SELECT words FROM note') here=$(q "$TGW" -c 'SELECT words FROM note')
[ -n "$here" ] && [ "$here" != "$there" ] || fail "set-up: the versions stem alike: $there, $here"
[ "$got" != consistent ] || fail "consistent with the final state $(jq -r .final_state "$W/run.json"), though production stored $there and the test database $here"
