# A gateway is killed. It is started while two recorders stand still, serves, is killed again, and stays away until the capture has stopped.
# Right: a gap covers those requests, and the first one still ends where the other gateway saw that the process was gone. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
GATEWAYS=2
servers
setup -c "$TABLES"
cluster
second=$(node production-gateway-2 url)
recorders=("$(node recorder-1 pid)" "$(node recorder-2 pid)")
before_finish() { kill -CONT "${recorders[@]}"; }
gap_end() { r status --json | jq -er '.recording.gaps[0].to'; }
gap_has_ended() { first=$(gap_end) && [ "$first" = "$(gap_end)" ]; }
start_g
serve "$second"
await confirmed 30
crash "$(node production-gateway-2 pid)"
await gap_has_ended
kill -STOP "${recorders[@]}"
"$REPRISE" node production-gateway-2 >"$W/gateway.log" 2>&1 &
gateway=$!
await grep -q 'serving on' "$W/gateway.log"
served=$(q "$second" -c "$NOW") || fail "set-up: it does not serve"
{ kill -9 $gateway; wait $gateway; } 2>/dev/null
kill -CONT "${recorders[@]}"
stop_g unsealed
in_a_gap "$served"
holds g ".gaps[0].to == \"$first\""
