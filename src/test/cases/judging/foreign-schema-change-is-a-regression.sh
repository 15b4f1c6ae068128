# Someone changes the test database's schema, or a user's rights on the server, during a replay. Right: `inconclusive`, with the cause. Promise R8.
# Their temporary tables and their statistics do no harm.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE reader; CREATE ROLE clerk LOGIN IN ROLE reader'
servers; q "$SERVER" -c "$roles"
setup -c "$roles" -c "$(fee 1)" -c 'CREATE TABLE t (n int); INSERT INTO t VALUES (1); GRANT SELECT ON t TO reader; GRANT CREATE ON SCHEMA public TO clerk'
cluster; GW=${GW/postgres@/clerk@}
capture -c 'CREATE TABLE made (n int)' -c 'SELECT 1' -c 'SELECT 2' -c 'SELECT 3' -c 'SELECT fee()' -c 'TABLE t' -c 'TABLE made'
until=3
meddle consistent -c 'CREATE TEMP TABLE mine (n int PRIMARY KEY); ALTER TABLE mine ADD m int; DROP TABLE mine' -c 'ANALYZE'
meddle 'inconclusive.*CREATE FUNCTION' -c "$(fee 2)"
meddle 'inconclusive.*DROP FUNCTION' -c 'DROP FUNCTION fee'
meddle 'inconclusive.*ALTER TABLE' -c 'ALTER TABLE t DISABLE TRIGGER ALL; UPDATE t SET n = 2; ALTER TABLE t ENABLE TRIGGER ALL'
meddle 'inconclusive.*someone else wrote' -c 'INSERT INTO made VALUES (1)'
meddle 'inconclusive.*the role clerk' -c 'REVOKE reader FROM clerk'
