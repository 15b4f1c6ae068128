# Right: a test server that is cut off for less than two minutes costs only time.
# Takes: an ordinary fault: a few seconds of lost packets between a test gateway and the test server, and a client with a statement_timeout.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare -n bash "$0"
ip link set lo up
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<'PY'
a.execute("SET statement_timeout = '1s'")
for i in range(100):
    a.execute(f"INSERT INTO t VALUES ({i})")
    time.sleep(0.1)
PY
stop
partition() {
  await finds "$SERVER" "pg_stat_activity WHERE query ~ '^INSERT INTO t VALUES'"
  nft "table inet t { chain i { type filter hook input priority 0; tcp dport $TP drop; tcp sport $TP drop; }; }"
  sleep 8
  nft delete table inet t
}
trigger partition &
(SPEED=1 expect consistent) >"$W/seen" && exit 0
why=$(jq -r .reason "$W/run.json")
wait
(SPEED=1 expect consistent --resume) >"$W/seen" || fail "$(cat "$W/seen"), also from --resume: $why"
