# A function writes to the table that its argument names. A later read of another table meets a changed function.
# Right: `regressions`. CONTROL=1 names the table in the function.
# Cause: TaintBounds takes a wholly computed name for any table, though no chance decides this one.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup <<SQL
CREATE TABLE bin (id int PRIMARY KEY); CREATE TABLE tariff (cents int); INSERT INTO tariff VALUES (5);
CREATE FUNCTION put(target text) RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE format('INSERT INTO %I VALUES (1)', $(when target "'bin'")); END \$\$;
CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
SQL
capture -c "SELECT put('bin')" -c 'SELECT shown(cents) FROM tariff'
change -c "CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1'"
expect regressions
