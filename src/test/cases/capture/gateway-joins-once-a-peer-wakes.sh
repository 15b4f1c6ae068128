# A gateway takes its first request while its only peer is paused, and a transaction stays open there until the peer has woken.
# Right: it joins then, and its gap covers that transaction and no later request. Promises B1, B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
GATEWAYS=2
servers
setup -c "$TABLES"
cluster
second=$(node production-gateway-2 url) peer=$(node production-gateway-1 pid)
before_finish() { kill -CONT "$peer"; }
start_g
{ r drain production-gateway-2 && r up; } >"$W/again.log" 2>&1 || fail "set-up: $(tail -1 "$W/again.log")"
kill -STOP "$peer"
{
  echo "BEGIN; $NOW;"
  await test -s "$W/times"
  kill -CONT "$peer"
  eventually grep -qz 'cannot join.*recording into' "$W/cluster/logs/production-gateway-2.log" || exit
  # The transaction is to outlast the join by a clear margin.
  echo "DO 'BEGIN PERFORM pg_sleep(0.3); END'; $NOW; COMMIT;"
} | q "$second" >"$W/times"
[ "$(wc -l <"$W/times")" = 2 ] || fail "the gateway never joined"
serve "$second"
await confirmed 30
later=$(q "$second" -c "$NOW")
stop_g late_gateway
while read -r time; do in_a_gap "$time"; done <"$W/times"
holds g "all(.gaps[]; .code == \"late_gateway\" and .to < \"$later\")"
