# adopt refuses another server, a standby, and a clone that is too early, too late or edited, even if its own transactions
# have made production's IDs look committed. No replay can then begin.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
early=$(now)
setup -c 'SELECT pg_current_xact_id()' -c 'UPDATE account SET cents = 7 WHERE id = 1'
start_without_copy; work; stop
setup -c 'UPDATE account SET cents = 8 WHERE id = 1'
late=$(now) right=$(recover_to lsn)
refused 'no physical clone'
unpack; pg touch "$W/test/standby.signal"; start_server "$OLD" test "$TP"
refused 'is a standby'
recover lsn "$early" 'archive_mode = on'; use_ids 500
refused 'ended too early'
unchanged() { ! grep -q archive_command "$W/test/postgresql.auto.conf" || fail "a server that may have another use was changed"; }
unchanged
recover lsn "$late" 'archive_mode = on'
refused "after the capture's end"
unchanged
recover lsn "$right" 'archive_mode = on' 'max_logical_replication_workers = 0'
q "$CLONE" -c 'SELECT pg_sleep(400)' 2>/dev/null &
await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"
refused 'has a session of postgres'
q "$SERVER" -c "SELECT pg_terminate_backend(pid, 120000) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null
q "$CLONE" -c "CREATE SUBSCRIPTION later CONNECTION '$DIRECT' PUBLICATION any_one WITH (connect = false)" -c 'ALTER SUBSCRIPTION later ENABLE' 2>/dev/null
refused 'subscription later is newer'
unchanged
recover lsn "$right"; q "$CLONE" -c 'DELETE FROM account WHERE id = 2'
counted() { [ "$(q "$CLONE" -c "SELECT n_tup_del FROM pg_stat_user_tables WHERE relname = 'account'")" = 1 ]; }
await counted
refused 'written to public.account'
recover lsn "$right"; q "$CLONE" -c 'SET track_counts = off' -c 'UPDATE account SET cents = 0 WHERE id = 2'
refused 'written to public.account'
recover lsn "$right"; q "$CLONE" -c 'TRUNCATE queue'
refused 'truncated or rewritten public.queue'
q "$CLONE" -c 'ALTER TABLE entry ALTER at SET DEFAULT clock_timestamp()'
refused 'the table public.entry'
expect refused
