# Right: a lost notification is named, and gives at best `inconclusive`, also after a lost connection.
# Takes: an ordinary fault: one lost connection, and notifications whose payloads hold a UUID or the clock.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY);
CREATE FUNCTION announce(n numeric) RETURNS void LANGUAGE plpgsql AS
  $$BEGIN IF n = 1 OR 0.5 ^ n = 0 THEN PERFORM pg_notify('news', gen_random_uuid()::text); END IF; END$$;
SQL
capture < <(
  echo 'LISTEN news;'; repeat 5 'INSERT INTO t VALUES (@)'
  echo 'CREATE TEMP TABLE scratch (id int);'
  repeat 5 'SELECT announce(1); SELECT announce(100)'
  echo 'SELECT pg_sleep(5);'
)
lose() {
  asleep="pg_stat_activity WHERE datname ~ '^reprise' AND wait_event = 'PgSleep'"
  await finds "$SERVER" "$asleep" && q "$SERVER" -c "SELECT pg_terminate_backend(pid) FROM $asleep" >/dev/null
}
trigger lose &
any; wait
[ -n "${CONTROL:-}" ] || jq -e '.attempts > 1' "$W/run.json" >/dev/null || fail "set-up: no connection was lost"
[ "$got" != consistent ] || fail "consistent, though the new version sends 5 of production's 10 notifications"
