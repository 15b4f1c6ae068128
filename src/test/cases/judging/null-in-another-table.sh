# A changed function fails on another table's NOT NULL column of the same name. Right: `regressions`. Promises B2, V8.
. "$CASES_LIB"
code() { echo "CREATE OR REPLACE FUNCTION put() RETURNS void LANGUAGE sql AS 'INSERT INTO $1 VALUES (NULL)'"; }
servers
setup -c 'CREATE TABLE parcel (kg int NOT NULL); CREATE TABLE letter (kg int NOT NULL)' -c "$(code parcel)"
capture -c 'SELECT put()' -c 'SELECT 1'
change -c "$(code letter)"
expect regressions
