# Right: a replay waits two minutes for a test server that is away, and then stops resumably.
# Takes: an ordinary fault: the test server is down for some seconds, when no session is open and a user's first one is due, or as an attempt from a cut begins.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN; CREATE ROLE nightly LOGIN'; done
setup -c 'CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO PUBLIC'
cluster; start
q "${GW/postgres@/shop@}" -c 'INSERT INTO t VALUES (1)' -c 'SELECT pg_sleep(1)' >/dev/null
sleep 6
q "${GW/postgres@/nightly@}" -c 'TABLE t' >/dev/null
stop
outage() {
  await finds "$SERVER" "pg_stat_activity WHERE usename = 'shop' AND wait_event = 'PgSleep'"
  await finds "$SERVER" "pg_stat_activity HAVING NOT bool_or(usename = 'shop')"
  pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop
  sleep 12
  start_server "$NEW" test "$TP"
}
trigger outage &
(SPEED=1 expect consistent) >"$W/seen" && exit 0
wait
(SPEED=1 expect consistent --resume) >"$W/seen" || fail "$(cat "$W/seen"), also from --resume: $(jq -r .reason "$W/run.json")"
