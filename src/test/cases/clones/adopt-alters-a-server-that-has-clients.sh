# A clone that has clients is refused, and left live and as it is.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c "CREATE SUBSCRIPTION rates CONNECTION '${DIRECT%/*}/postgres' PUBLICATION rates WITH (connect = false)" 2>/dev/null
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)" 'archive_mode = on' 'max_logical_replication_workers = 0'
name=app$(trigger echo _staging)
trigger q "$SERVER" -c "ALTER DATABASE app RENAME TO $name"
q "${SERVER%/*}/$name" -c 'SELECT pg_sleep(200)' 2>/dev/null &
await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"
r adopt c --database "$name" >"$W/adopt.log" 2>&1
[ $? = 3 ] || fail "it was not refused: $(tail -1 "$W/adopt.log")"
finds "$SERVER" pg_subscription && ! grep -q archive_command "$W/test/postgresql.auto.conf" ||
  fail "adopt refused the server for its client, after: $(sed -n 's/.*harmless: //p' "$W/adopt.log" | paste -sd ';')"
