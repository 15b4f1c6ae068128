# Production's URL may read everything, and may not use the types of a table's columns. Right: it is captured, and restored with the same rows.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data, pg_monitor'
servers; q "$SERVER" -c "$roles"
setup -c "$roles" -c 'CREATE SCHEMA s AUTHORIZATION shop'
trigger setup -c 'ALTER DEFAULT PRIVILEGES FOR ROLE shop REVOKE USAGE ON TYPES FROM PUBLIC'
setup <<'SQL'
SET ROLE shop;
CREATE TYPE s.state AS ENUM ('new'); CREATE TYPE s.pair AS (a int, b text); CREATE DOMAIN s.code AS char(4);
CREATE TABLE s.t (state s.state, states s.state[], pair s.pair, "Code" s.code);
INSERT INTO s.t VALUES ('new', '{new,NULL}', ROW(NULL, NULL), 'a'), (NULL, NULL, NULL, NULL), ('new', '{}', ROW(1, E'\t\\'), '');
SQL
cluster "${DIRECT/postgres@/keeper@}"; GW=${GW/keeper@/shop@}
capture -c "INSERT INTO s.t VALUES ('new')" -c 'SELECT t::text FROM s.t ORDER BY 1'
expect consistent
