# A superuser turns track_counts off in one session, and deletes a row in a clone, which then recycles its WAL.
# Right: adopt refuses it, or the replay gives no regression.
# Cause: only its transaction ID is left, which looks like that of an ANALYZE or a new role.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
trigger q "$CLONE" -c 'SET track_counts = off' -c 'DELETE FROM account WHERE id = 2'
for _ in 1 2 3; do q "$CLONE" -c 'SELECT pg_current_xact_id(), pg_switch_wal()' -c CHECKPOINT >/dev/null; done
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) expect 'consistent|inconclusive' ;; 3) ;; *) fail "set-up: $(tail -1 "$W/adopt.log")" ;; esac
