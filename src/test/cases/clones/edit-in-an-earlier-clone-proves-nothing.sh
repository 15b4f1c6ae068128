# Before the capture's end, someone deletes a row in a clone. The clone that is adopted was recovered from that one's WAL.
# Right: adopt refuses it, or the replay gives no regression.
# Cause: the second recovery begins the statistics' counters anew, and its last commit is no later than the capture.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy
target=$(now); work
recover lsn "$target"
q "$CLONE" -c CHECKPOINT
trigger q "$CLONE" -c 'DELETE FROM account WHERE id = 2'
pg "$OLD/pg_ctl" -s -D "$W/test" -m immediate stop
sed -i '/^recovery_target_lsn/d' "$W/test/postgresql.conf"; pg touch "$W/test/recovery.signal"
start_server "$OLD" test "$TP"; await is_promoted
stop
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) expect 'consistent|inconclusive' ;; 3) ;; *) fail "set-up: $(tail -1 "$W/adopt.log")" ;; esac
