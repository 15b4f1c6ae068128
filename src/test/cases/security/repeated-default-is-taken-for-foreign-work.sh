# With no superuser, a capture sets a column's default to what it already is, as a migration that runs at each start does. A real regression is then `inconclusive`, and blamed on someone else.
# Right: `regressions`. Promises R8 and B9.
# Cause: LeftAlone keeps the table's outline with the default as a replay altered it, and the captured statement sets the plain one.
. "$CASES_LIB"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)" -c 'CREATE TABLE t (id int PRIMARY KEY, u uuid DEFAULT gen_random_uuid())'
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
again='ALTER TABLE t ALTER u SET DEFAULT gen_random_uuid()'; [ -z "${CONTROL:-}" ] || again='SELECT 1'
capture -c "$again" -c 'SELECT fee()' -c 'INSERT INTO t VALUES (1)'
change -c "$(fee 2)"; expect regressions
