# Right: no mismatch on an unchanged server (brief: a mismatch is never the replay's own noise).
# Cause: Builtins.call drops a stable built-in's doubt if any schema has a routine of that name.
# Takes: something rare: such a routine.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); CREATE SCHEMA util'
trigger setup -c "CREATE FUNCTION util.statement_timestamp(int) RETURNS int LANGUAGE sql AS 'SELECT 1'"
capture -c 'SELECT statement_timestamp()' -c 'TABLE t'
unchanged
