# One query runs for minutes, beside another client's writes.
# Right: the published order stays under a minute behind. Until then, the capture names the query's session.
# Cores: 1
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'INSERT INTO t VALUES (0)'
cluster
start
before_finish() { q "$DIRECT" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = 'report'" >/dev/null; }
PGAPPNAME=report q "$GW" -c 'SELECT id, pg_sleep(300) FROM t' >/dev/null 2>&1 &
await activity "application_name = 'report' AND wait_event = 'PgSleep'"
q "$GW" -c 'INSERT INTO t VALUES (1)' >/dev/null
trigger sleep 65

r capture show c --json | jq .lag >"$W/lag.json"
jq -e '.ordering_seconds <= 60' "$W/lag.json" >/dev/null ||
  fail "the order is over a minute behind, held by $(jq -r .held_by "$W/lag.json")"
