# During a capture, one gateway is drained and started again twice, and a third is added. Each life serves writes and reads, beside the first gateway's.
# Right: no client fails, and the capture is whole and replays. Promises B1, O7.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY); CREATE TABLE total AS SELECT 0 AS n'
cluster
serve() {
  repeat 10 'INSERT INTO t DEFAULT VALUES; UPDATE total SET n = n + 1 RETURNING n; TABLE t' |
    q "$(node "production-gateway-$1" url)" -v ON_ERROR_STOP=1 >"$W/client.log" 2>&1 || fail "gateway $1: $(tail -1 "$W/client.log")"
}
again() { { r drain production-gateway-2 && r up; } >"$W/again.log" 2>&1 || fail "set-up: $(tail -1 "$W/again.log")"; }
start
serve 2
again
serve 2
serve 1
printf '\n[[node]]\nname = "production-gateway-3"\nrole = "gateway"\nside = "production"\nhost = "127.0.0.1"\nport = %d\n' $((PORT + 60)) >>"$W/cluster/cluster.toml"
again
serve 3
serve 2
shown=$(r status --json | jq -r '.recording.gaps[0].cause // empty')
[ -z "$shown" ] || fail "status shows a gap: $shown"
stop
r capture show c --json | jq -e '.sessions == 5 and .requests >= 150' >/dev/null || fail "the capture has $(r capture show c | grep requests)"
expect consistent
