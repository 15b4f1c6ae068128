# The only gateway is drained and started again. Later production crashes and restarts, and clients go on.
# Right: the gateway joins again, and the salvage holds all that came before the restart. Promises B1, B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
setup -c "$TABLES"
cluster
start_g
serve "$GW"
{ r drain production-gateway-1 && r up; } >"$W/again.log" 2>&1 || fail "set-up: $(tail -1 "$W/again.log")"
serve "$GW"
eventually confirmed 60 || fail "the recorders lack requests: $(r capture show g --json | jq -c '[.requests, .gaps]') $(tail -4 "$W/cluster/logs/production-gateway-1.log")"
pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop
start_server "$OLD" production "$PP"
serve "$GW"
stop_g production_lost
holds g '.gaps | length == 1'
salvage
holds c '.sessions == 2 and .requests == 100'
verdict consistent
holds run '.final_state == "unknown" and .reads == 20'
run=$(jq -r .run "$W/run.json")
r compare "$run" "$run" --json >"$W/compare.json"
holds compare '.missing | length == 1'
catches_a_change
