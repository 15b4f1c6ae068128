# Class: PROMISE
# Right: the stop gives a verdict. What its user may not read is left out of the final state, or is named with its remedy (PP1, C7).
# Takes: plain use without a superuser: a client makes the database's first large object during the capture.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE pg_read_all_data, pg_monitor'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster "${DIRECT/postgres@/admin@}"; start
q "${GW/admin@/shop@}" -c 'INSERT INTO t VALUES (1)' -c "SELECT $(trigger echo lo_create)(0)" >/dev/null
r capture stop c >"$W/stop.log" 2>&1 || grep -qE 'GRANT|ALTER ' "$W/stop.log" || fail "the stop failed, and the capture is still $(r capture show c --json | jq -r .state): $(tail -1 "$W/stop.log")"
