# Right: after 2 minutes without the test server a run stops, resumably, and it goes on if the server is back.
# Takes: an ordinary fault: the test server's machine loses power and boots again while the command waits for it, as in a restore or the final comparison.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare -n sh -c 'ip link set lo up && exec bash "$0"' "$0"
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
# These rows are small on disk, and take some seconds to compare.
setup -c 'CREATE TABLE t (id int PRIMARY KEY)' -c "CREATE TABLE big AS SELECT g, repeat('x', 1000000) FROM generate_series(1, 400) g"
repeat 20 'INSERT INTO t VALUES (@)' >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --until 30 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
timeout -s KILL 170 "$REPRISE" replay c --resume --json >"$W/run.json" 2>"$W/run.log" &
replay=$!
await finds "$SERVER" "pg_stat_activity WHERE state = 'active' AND datname ~ '^reprise' AND backend_type = 'client backend' AND now() - query_start > '0.3 s'"
# A machine that has lost power sends nothing on its old connections, and resets each once it hears from it.
forget_connections() {
  local old
  old=$(ss -Htn state established "sport = :$TP" | awk '{ sub(/.*:/, "", $4); print $4 }' | paste -sd,)
  nft "table inet t { chain o { type filter hook output priority 0;
    tcp sport $TP tcp dport { $old } meta skuid postgres drop; tcp sport $TP tcp dport { $old } tcp flags & rst == 0 drop;
    tcp dport $TP tcp sport { $old } reject with tcp reset; }; }" || fail "set-up: nft"
}
trigger forget_connections
pg "$NEW/pg_ctl" -s -D "$W/test" -m immediate stop
start_server "$NEW" test "$TP"
back=$SECONDS
wait $replay 2>/dev/null
[ $? != 137 ] || fail "the replay still hung $((SECONDS - back)) s after the test server was back, at: $(tail -1 "$W/run.log")"
jq -c '{verdict, reason}' "$W/run.json"
