# While a capture records row changes, the operator drains the first gateway. The capture must keep its row changes.
# Promise: O7. CONTROL=1 drains the second gateway.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
GATEWAYS=2 cluster
drained=1 other=2
[ -z "${CONTROL:-}" ] || drained=2 other=1
GW=$(node production-gateway-$other url)
start
r drain production-gateway-$drained >"$W/drain.log" 2>&1 || fail "drain: $(head -1 "$W/drain.log")"
setup -c 'INSERT INTO t VALUES (1)'
q "$GW" -c 'TABLE t' >/dev/null
stop
expect consistent
