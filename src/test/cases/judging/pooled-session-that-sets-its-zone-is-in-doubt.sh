# A session connects through PgBouncer after the start, and first sets its time zone. It then calls code with a time constant, which is changed.
# Right: `regressions`, as without the pooler (CONTROL=1). Promise B2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY, sent timestamptz); INSERT INTO t VALUES (1, '2024-06-01')" \
  -c "CREATE FUNCTION recent() RETURNS bigint LANGUAGE plpgsql AS \$\$ BEGIN RETURN (SELECT count(*) FROM t WHERE sent >= '2024-01-01'); END \$\$"
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
capture -c "SET TIME ZONE 'UTC'" -c "SELECT recent()"
change -c "CREATE OR REPLACE FUNCTION recent() RETURNS bigint LANGUAGE sql AS 'SELECT 7::bigint'"
expect regressions
