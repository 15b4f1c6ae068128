# A capture takes rights away in several ways, and the test URL's user may make no event trigger. A changed routine then answers otherwise.
# Right: `regressions`, since nobody else has worked on the test database. Promise R8.
. "$CASES_LIB"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE clerk; CREATE ROLE guest; CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)" -c 'CREATE TABLE t (a int, b int); CREATE TABLE u (a int); CREATE TABLE v (a int)' \
  -c 'GRANT SELECT ON t TO clerk, PUBLIC; GRANT SELECT (b) ON t TO guest; GRANT SELECT ON u, v TO guest'
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'REVOKE ALL ON t FROM clerk, PUBLIC' -c 'ALTER TABLE t DROP b' -c 'DROP TABLE u' -c 'CREATE TABLE u (a int)' -c 'SELECT fee()'
change -c "$(fee 2)"
expect regressions
r capture delete c >"$W/delete.log" 2>&1 || fail "set-up: $(tail -1 "$W/delete.log")"
capture -c "DO 'BEGIN REVOKE ALL ON v FROM guest; END'" -c 'SELECT fee()'
change -c "$(fee 2)"
expect regressions
