# Production's IDs have wrapped around. Someone updates a row in a clone, and its server crashes before it is adopted. Right: adopt refuses it, or the replay gives no regression.
# Cause: a crash resets the statistics' counters, and an old row may have the same xmin as that update.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
EPOCH=3
archiving_servers; accounts; backup
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
trigger q "$CLONE" -c 'UPDATE account SET cents = 0 WHERE id = 2'
pg "$OLD/pg_ctl" -s -D "$W/test" -m immediate stop; start_server "$OLD" test "$TP"
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) expect 'consistent|inconclusive' ;; 3) ;; *) fail "set-up: $(tail -1 "$W/adopt.log")" ;; esac
