# With no superuser in the URLs, the server's administrator adds a table after the restore, and grants all rights on it to the application.
# The replay fails with "must be owner of table". Right: `consistent`, as for a table that the application owns. Promise T9.
# Cause: StandIns.guards now runs ALTER TABLE ... ENABLE ALWAYS TRIGGER, which needs the owner. CREATE TRIGGER needs only the granted right.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE t (id int PRIMARY KEY)'
superuser=${SERVER%/*} SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; start
q "${GW/admin@/shop@}" -c 'INSERT INTO t VALUES (1)' -c 'SELECT * FROM t' >/dev/null; stop
change -c 'SELECT 1'
q "$superuser/$(q "$TGW" -c 'SELECT current_database()')" -c 'CREATE TABLE rate (id int); GRANT ALL ON rate TO shop' \
  -c "ALTER TABLE rate OWNER TO $([ -n "${CONTROL:-}" ] && echo shop || echo postgres)" || fail "set-up: no new table"
expect consistent
