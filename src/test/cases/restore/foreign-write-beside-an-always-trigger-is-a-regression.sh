# Right: someone else's write to the test database is never a regression.
# Takes: something rare: an event trigger that is enabled ALWAYS, and a write to a table that the run has made.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
servers
setup -c 'CREATE TABLE marker ()' -c "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'" -c 'CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()'
trigger setup -c 'ALTER EVENT TRIGGER note ENABLE ALWAYS'
capture -c 'CREATE TABLE t (a int)' -c 'TABLE marker' -c 'TABLE t'
until=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
meddle inconclusive -c 'INSERT INTO t VALUES (1)'
