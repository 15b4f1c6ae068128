# A restore cannot give a view its operator, beside a plain user's overload. A changed function that nothing of that reaches is replayed first.
# CONTROL=1 has no overload. Right: `regressions`.
# Cause: such a difference of the restore puts every request in doubt, until one run has been clean.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role overloader
setup <<'SQL'
CREATE EXTENSION citext; CREATE TABLE users (email citext, tags text[]);
CREATE VIEW tagged AS SELECT cardinality(tags) AS tags, email IS DISTINCT FROM 'ANN' AS other FROM users;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
SQL
trigger setup -c "CREATE FUNCTION cardinality(text[]) RETURNS int LANGUAGE sql AS 'SELECT 0'; ALTER FUNCTION cardinality(text[]) OWNER TO overloader"
capture -c 'SELECT fee()'
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"
expect regressions
