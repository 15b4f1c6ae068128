# With no superuser, a capture changes tables and a routine and catches an error. A change to the test database then alters a result, and another makes code write a large object.
# Right: `consistent` when unchanged, and `regressions` after each. Neither is taken for someone else's work. Promises R8 and V16.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION $1() RETURNS int LANGUAGE plpgsql AS \$\$BEGIN $2; EXCEPTION WHEN OTHERS THEN RETURN 0; END\$\$"; }
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(code fee 'RETURN 1 / 0')" -c "$(code tax 'RETURN 1')" -c "$(code same 'RETURN 1')" -c 'CREATE TABLE a (v varchar(5)); CREATE TABLE b (id serial)'
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'ALTER TABLE a ALTER v TYPE varchar(9)' -c 'ALTER TABLE b ADD w int' -c "$(code tax 'RETURN 2')" -c "$(code same 'RETURN 1')" -c 'SELECT fee()'
expect consistent
change -c "$(code fee 'RETURN 2')"; expect regressions
change -c "$(code fee 'PERFORM lo_create(7); RETURN 0')"; expect regressions
