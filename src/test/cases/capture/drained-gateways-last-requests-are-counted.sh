# A gateway is being drained while its last session works, so it seals at once behind those requests.
# Right: `capture show` counts them while the capture goes on.
. "$CASES_LIB"
GATEWAYS=2
servers
cluster
start
{ echo 'SELECT 1;'
  echo "\\! $REPRISE drain production-gateway-1 >$W/drain.log 2>&1 </dev/null & echo \$! >$W/drain.pid"
  await grep -q draining "$W/cluster/logs/production-gateway-1.log" >&2
  repeat 20 'SELECT @'
} | q "$(node production-gateway-1 url)" >/dev/null || fail "set-up: the client failed"
await has_ended "$(cat "$W/drain.pid")"
counted=$(r capture show c --json | jq .requests)
[ "$counted" = 21 ] || fail "the capture counts $counted of 21 requests"
