# Right: a loss makes no false regression. A request is blamed for three crashes, and here the server says each time that an administrator has ended the session.
# Takes: something rare: three orderly restarts of the test server, each within one long query. A job there that ends long queries does it every time.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture -c 'INSERT INTO t VALUES (1)' -c 'SELECT pg_sleep(5), id FROM t'
restarts() {
  for _ in 1 2 3; do
    await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"
    pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop
    start_server "$NEW" test "$TP"
  done
}
trigger restarts &
restarter=$!
before_finish() { kill $restarter; }
(expect 'consistent|inconclusive') >"$W/seen" || fail "$(cat "$W/seen") on an unchanged server that never crashed: $(jq -r .reason "$W/run.json" | cut -c1-160)"
