# Two gateways take turns to insert several rows with serial keys, which are then overwritten, so only the probes show the keys. Right: `consistent`. Promise: B3.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int)'
GATEWAYS=2 cluster
start
for n in 1 2 1; do
  q "$(node "production-gateway-$n" url)" -v ON_ERROR_STOP=1 -c 'INSERT INTO t (n) SELECT generate_series(1, 3)' -c 'UPDATE t SET n = n + 1' -c 'TABLE t' >/dev/null || fail "set-up: a client failed"
  # The other gateway hears of the draws within milliseconds.
  sleep 5
done
q "$GW" -c 'DELETE FROM t WHERE id % 2 = 0'
stop
expect consistent
