# A job that bypasses the gateways reloads a table with COPY FREEZE, as `pgbench -i` does. A client reads it afterwards.
# Right: a changed function gives `regressions` in the first replay. CONTROL=1 does not freeze.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate VALUES (1)' -c "CREATE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n'"
cluster; start
printf '5\n6\n' | q "$DIRECT" -1 -c 'TRUNCATE rate' -c "COPY rate FROM STDIN (FREEZE $(when true false))" || fail "set-up: the job failed"
q "$GW" -c 'BEGIN ISOLATION LEVEL REPEATABLE READ' -c 'SELECT shown(count(*)) FROM rate' -c COMMIT >/dev/null
stop
caught -c "CREATE OR REPLACE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n + 1'"
