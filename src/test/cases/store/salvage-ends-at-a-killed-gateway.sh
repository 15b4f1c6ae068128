# One of the store's gateways is killed, and the other goes on. Right: the salvage ends at the gap, and replays whole and in slices. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
GATEWAYS=2
store
first=$(node production-gateway-1 url) second=$(node production-gateway-2 url) pid=$(node production-gateway-2 pid)
tr ';' '\n' <<<"$TABLES" | sed 's/$/;/' | q "$first" -v ON_ERROR_STOP=1 || fail "set-up: the tables"
start_g
serve "$first"
await confirmed 50
serve "$second"
await confirmed 100
serve "$second"
crash "$pid"
serve "$first"
stop_g unsealed
salvage
holds c '.requests >= 50 and .requests <= 150'
r capture delete g >/dev/null
verdict consistent
verdict consistent --slices 2
verdict regressions --inject lost-write
