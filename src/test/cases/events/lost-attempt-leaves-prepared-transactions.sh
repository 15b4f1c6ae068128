# A replay loses its sessions while three transactions are prepared, of the four that the server has room for. They outlive those sessions.
# Right: the next attempt has the room, and the run is consistent.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE FUNCTION linger() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = $_$barrier$_$) LOOP PERFORM pg_sleep(0.05); END LOOP; END $$'
capture <<SQL
$(repeat 3 "BEGIN; UPDATE meter SET units = units + 1 WHERE id = @; PREPARE TRANSACTION 'order @'")
SELECT linger();
$(repeat 3 "COMMIT PREPARED 'order @'")
SQL
q "$SERVER" -c 'CREATE ROLE barrier'
{ await finds "$SERVER" "(SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'linger') AS ended"
  q "$SERVER" -c 'DROP ROLE barrier'; } &
expect consistent
jq -e '.attempts == 2' "$W/run.json" >/dev/null || fail "set-up: $(jq .attempts "$W/run.json") attempts"
