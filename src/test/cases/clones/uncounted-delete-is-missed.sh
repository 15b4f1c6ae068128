# A superuser turns track_counts off in one session, and deletes a row in a clone. Right: adopt refuses it.
# With CONTROL=1 that delete is rolled back, and the clone is only analyzed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
q "$CLONE" -c 'SET track_counts = off' -c 'BEGIN; DELETE FROM account WHERE id = 2; ROLLBACK' -c ANALYZE
trigger q "$CLONE" -c 'SET track_counts = off' -c 'DELETE FROM account WHERE id = 2'
if [ -z "${CONTROL:-}" ]; then refused 'someone has written to public.account'; else adopt; expect consistent; fi
