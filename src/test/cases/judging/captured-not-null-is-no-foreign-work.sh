# A capture on PostgreSQL 15 adds a NOT NULL column, which on 18 also adds a constraint. The test URL's user may make no event trigger.
# Right: that is the run's own work, so a changed routine gives `regressions`.
. "$CASES_LIB"; NEW=$P18
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)" -c 'CREATE TABLE t (a int)'
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'SELECT fee()' -c 'ALTER TABLE t ADD b int NOT NULL DEFAULT 0'
change -c "$(fee 2)"
expect regressions
