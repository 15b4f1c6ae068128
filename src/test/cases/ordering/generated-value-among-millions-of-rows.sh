# Without row changes, a capture rewrites two million rows of a table, and adds one with a random default that only the table shows.
# Right: `consistent`. CONTROL=1 rewrites a thousand.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup <<SQL
CREATE TABLE parcel (id int PRIMARY KEY, seen bool, luck float8 DEFAULT random()) WITH (fillfactor = 45);
INSERT INTO parcel SELECT id, false, 0 FROM generate_series(1, $(when 2000000 1000)) AS id;
SQL
capture -c 'UPDATE parcel SET seen = true' -c 'INSERT INTO parcel (id) VALUES (0)' -c 'SELECT * FROM parcel WHERE id = 0'
expect consistent
