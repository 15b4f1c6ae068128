# Someone deletes a row in a clone, and its server crashes before it is adopted. Right: adopt refuses it, or the replay gives no regression.
# Cause: only the statistics' counters show a delete, and a crash resets them. A capture has no digest of production's rows to compare with.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
trigger q "$CLONE" -c 'DELETE FROM account WHERE id = 2'
pg "$OLD/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$OLD" test "$TP"
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) expect 'consistent|inconclusive' ;; 3) ;; *) fail "set-up: $(tail -1 "$W/adopt.log")" ;; esac
