# Right: a client's INSERT is replayed once, or the capture has a gap.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup -c 'CREATE TABLE notes (body text)'; cluster; start
price='5 dollars'; trigger declare -g price='$5'
PGOPTIONS='-c standard_conforming_strings=off -c escape_string_warning=off' q "$GW" -c "INSERT INTO notes VALUES ('it\\'s $price off')" || fail "set-up: the client failed"
r capture stop c >"$W/stop.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/stop.log")" ;; esac
expect 'consistent|inconclusive|regressions'
rows=$(q "$TGW" -c 'SELECT count(*) FROM notes')
[ "$rows" = 1 ] || fail "production has 1 row, and the replay wrote $rows ($got)"
