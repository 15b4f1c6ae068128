# Dynamic SQL writes to a table whose name it computes from the server's state, so a replay writes another one.
# Right: no mismatch on an unchanged server, and a changed function on a table that no such name fits is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE bin_0 (n int); CREATE TABLE bin_1 (n int); CREATE TABLE meter AS SELECT 1 AS units;
CREATE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN \$1 * 2;
CREATE FUNCTION put() RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN
  EXECUTE 'INSERT INTO bin_' || ($(when "inet_server_port() = $PP" true))::int || ' VALUES (1)'; END \$\$;
SQL
capture -c 'SELECT put()' -c 'TABLE bin_0' -c 'TABLE bin_1' -c 'SELECT tariff(units) FROM meter'
no_false_alarm 3
caught -c 'CREATE OR REPLACE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
