# Right: after a lost test gateway, a whole replay closes the remaining sessions and goes on from a cut.
# Takes: an ordinary fault: a test gateway's machine loses power, and the capture uses over half of the test server's max_connections.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare -n sh -c 'ip link set lo up && exec bash "$0"' "$0"
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
pool = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(60)]
for i in range(480):
    pool[i % 60].execute("UPDATE t SET n = n + 1 WHERE id = 1")
PY
stop
r replay c --speed max --until 300 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
# A machine that has lost power closes none of its connections.
lose_power() {
  nft "table inet t { chain i { type filter hook input priority 0;
    tcp dport $TP tcp sport { $(ss -Htn state established "sport = :$TP" | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,) } drop; }; }" || fail "set-up: nft"
}
trigger lose_power
crash "$(node test-gateway-1 pid)"
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
timeout 200 "$REPRISE" replay c --resume --json >"$W/run.json" 2>"$W/run.log" || fail "$(jq -r '"\(.verdict): \(.reason)"' "$W/run.json")"
