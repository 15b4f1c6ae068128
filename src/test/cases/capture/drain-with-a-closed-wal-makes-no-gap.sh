# A gateway is drained during a capture and stays away. Production's URL may not read the WAL.
# Right: the capture is complete.
# Cluster: cold
. "$CASES_LIB"
GATEWAYS=2
roles='CREATE ROLE shop LOGIN'
servers; q "$SERVER" -c "$roles"
setup -c "$roles" -c 'CREATE TABLE t (id int PRIMARY KEY); ALTER TABLE t OWNER TO shop'
cluster "${DIRECT/postgres@/shop@}"; start
q "$(node production-gateway-2 url)" -c 'INSERT INTO t VALUES (1)'
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: drain"
stop
expect consistent
