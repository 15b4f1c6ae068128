# Class: HARM
# Right: a client that is killed amid a statement loses its session as it would directly, at the server's next notices, and the statement is rolled back (PP2).
# Takes: an ordinary fault: kill a client whose statement reports its progress with RAISE NOTICE. No capture is needed.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE orders AS SELECT id, repeat('x', 100) AS note FROM generate_series(1, 5000) id;
CREATE PROCEDURE purge() LANGUAGE plpgsql AS $$ BEGIN
  FOR batch IN 1..50 LOOP
    DELETE FROM orders WHERE id <= batch * 100;
    RAISE NOTICE 'batch % of 50', batch;
    PERFORM pg_sleep(0.1);
  END LOOP;
END $$;
SQL
cluster

# killed_amid URL: kills the client once its call has begun, and prints how many rows are left when the session has ended.
killed_amid() {
  psql -Xq "$1" -c 'CALL purge()' >/dev/null 2>&1 & local client=$!
  await activity "query = 'CALL purge()' AND wait_event = 'PgSleep'"
  kill -9 "$client"; wait "$client" 2>/dev/null
  await finds "$DIRECT" "pg_stat_activity WHERE query = 'CALL purge()' HAVING count(*) = 0"
  q "$DIRECT" -c 'SELECT count(*) FROM orders'
}
[ "$(killed_amid "$DIRECT")" = 5000 ] || fail "set-up: the direct client's call was not rolled back"
url=$DIRECT; trigger declare -g url="$GW"
left=$(killed_amid "$url")
[ "$left" = 5000 ] || fail "directly the killed client's call is rolled back and 5000 rows stay; through the gateway it ran to its end and committed, and $left are left"
