# Someone alters a text search mapping in the clone before `adopt`. Right: that is refused. Mappings have no OID of their own.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c "CREATE TEXT SEARCH CONFIGURATION shop (COPY = english); CREATE TABLE item (id int PRIMARY KEY, name text); INSERT INTO item VALUES (1, 'the running shoes')"
backup; start_without_copy
q "$GW" -c "SELECT to_tsvector('shop', name) FROM item" >/dev/null
stop; recover lsn "$(recover_to lsn)"
trigger q "$CLONE" -c 'ALTER TEXT SEARCH CONFIGURATION shop ALTER MAPPING FOR asciiword WITH simple'
r adopt c >"$W/adopt.log" 2>&1; code=$?
if [ -n "${CONTROL:-}" ]; then expect consistent; exit; fi
[ $code = 3 ] || fail "adopt exited $code"
grep -q 'text search config' "$W/adopt.log" || fail "refused for another reason: $(tail -1 "$W/adopt.log")"
