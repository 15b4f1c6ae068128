# Production's clock jumps ahead of the gateway's. Later the gateway is killed, with a transaction open.
# Right: the gap, which ends by the gateway's clock, covers that transaction by the same clock. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
fake_clock
setup -c "$TABLES"
cluster
start_g
trigger set_clock +3
q "$GW" -c 'TABLE total' >/dev/null
# The gateway's clock is to pass the times that the jump has skipped.
sleep 4
exec 3> >(q "$GW" >"$W/read" 2>&1)
echo 'BEGIN; TABLE total;' >&3
await test -s "$W/read"
read_by=$(date -u +%FT%T.%6N)
sleep 1
serve "$GW"
await confirmed 30
crash "$(node production-gateway-1 pid)"
exec 3>&-
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
stop_g unsealed
jq -e ".gaps[0].from[:-1] <= \"$read_by\"" "$W/g.json" >/dev/null || fail "the gap begins after the read"
