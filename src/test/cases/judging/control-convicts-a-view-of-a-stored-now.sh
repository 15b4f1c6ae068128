# Right: a control makes no regression of a value that the clock reaches.
# Takes: something rare: a materialized view that casts stored text to a time, where a row has `now`, and a control.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE pickup (id int PRIMARY KEY, due text); INSERT INTO pickup VALUES (1, '$(when now 2027-01-01)');
CREATE MATERIALIZED VIEW schedule AS SELECT id, due::timestamptz FROM pickup;
SQL
cluster; SPARE=1 control
capture -c 'SELECT * FROM schedule'
unchanged
