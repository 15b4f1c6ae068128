# A report runs a stored query, and its result also has the running clock. A function in that query is changed.
# Right: an accepted statement that differs and uses a changed routine is at best `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup <<SQL
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
CREATE TABLE report (query text); INSERT INTO report VALUES ('SELECT fee()');
CREATE FUNCTION run_report(OUT cents int, OUT made timestamptz) LANGUAGE plpgsql AS \$\$ BEGIN
  EXECUTE $(when '(SELECT query FROM report)' "'SELECT fee()'") INTO cents; made := clock_timestamp();
END \$\$;
SQL
capture -c 'SELECT * FROM run_report()'
passes
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'"
any $ACCEPT
[ "$got" != consistent ] || fail "the report gives 15 cents for production's 10, and the run is consistent"
