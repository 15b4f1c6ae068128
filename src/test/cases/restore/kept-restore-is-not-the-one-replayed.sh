# The operator restores, changes a function by hand, and keeps that database from `clean` as the documents say: COMMENT ON DATABASE … IS NULL.
# `replay --no-restore` then runs on an older, unchanged restore, names no database, and says `consistent`.
# Right: `regressions`, or a refusal. Promise: postgres-restore.md, "A cluster's newest restore is the test database. --no-restore uses it".
# Cause: Restored.newest takes the newest database that still has the comment, so an earlier restore silently becomes current again.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)' -c "CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 10'"
capture -c 'SELECT price(id) FROM t'
expect consistent
change -c "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 11'"
name=$(q "$TGW" -c 'SELECT current_database()')
trigger q "$SERVER" -c "COMMENT ON DATABASE $name IS NULL"
expect 'regressions|refused'
