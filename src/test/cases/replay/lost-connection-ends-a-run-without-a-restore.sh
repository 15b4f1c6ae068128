# A `--no-restore` run loses a connection. CONTROL=1 lets the run restore for itself. Right: it goes on, and is `consistent`. Promise R19.
# Cause: a run goes on in a new database, which would lack the user's changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture -c 'INSERT INTO t VALUES (1)' -c 'SELECT pg_sleep(5)' -c 'TABLE t'
trigger change -c 'SELECT 1'
q "$SERVER" -c "SET statement_timeout = '100s'" -c "DO 'BEGIN WHILE NOT EXISTS (SELECT pg_terminate_backend(pid) FROM pg_stat_activity
  WHERE query ~ ''^SELECT pg_sleep'' AND wait_event = ''PgSleep'' OFFSET 0) LOOP PERFORM pg_sleep(0.01), pg_stat_clear_snapshot(); END LOOP; END'" &
expect consistent
jq -e '.attempts > 1' "$W/run.json" >/dev/null || fail "set-up: the fault missed the run"
