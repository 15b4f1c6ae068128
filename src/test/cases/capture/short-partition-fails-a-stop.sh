# All packets to and from production are lost for 15 s, as `capture stop` begins. With CONTROL=1 none is.
# Right: the stop waits, since it fails only if the server answers nobody for two minutes. Promise PP9.
[ -n "${OWN_NETWORK:-}" ] || OWN_NETWORK=1 exec unshare -n bash "$0"
ip link set lo up
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
start
q "$GW" -c 'INSERT INTO t VALUES (1)' -c 'SELECT * FROM t' >/dev/null || fail "set-up: the client"
trigger nft "table inet t { chain i { type filter hook input priority 0; tcp dport $PP drop; tcp sport $PP drop; }; }"
r capture stop c >"$W/stop.log" 2>&1 &
command=$!
# The partition lasts until the command has had to give a login up.
gave_up() { has_ended "$command" || grep -q 'trying again' "$W/stop.log"; }
sleep 15
await gave_up
trigger nft delete table inet t
wait "$command" || fail "capture stop exited $?: $(tail -1 "$W/stop.log")"
expect consistent
