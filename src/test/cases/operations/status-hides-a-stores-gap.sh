# On the store, a gateway that has recorded is killed and started again. Right: `status` shows the gap that the stop will report.
# Cause: as in status-hides-a-gateways-gap.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)'
start
repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
until r status --json | jq -e '.recording.requests > 0' >/dev/null; do :; done
r status --json | jq -e '.recording.gaps | length == 0' >/dev/null || fail "status shows a gap before any fault"
kill -9 "$(node production-gateway-1 pid)"
r up >/dev/null 2>&1
for _ in $(seq 10); do r status --json | jq -e '.recording.gaps | length > 0' >/dev/null && exit 0; done
fail "status shows no gap"
