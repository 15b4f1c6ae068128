# The database has an event trigger of its own, and someone writes to a table that the run has made.
# Right: `inconclusive`, and that trigger sees only what it saw on production. Promise R8.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
servers
setup -c 'CREATE TABLE log (tag text); CREATE TABLE marker ()' -c "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.log VALUES (TG_TAG); END'" \
  -c 'CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()'
capture -c 'CREATE TABLE t (a int)' -c 'TABLE marker' -c 'TABLE t'
until=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
meddle inconclusive -c 'INSERT INTO t VALUES (1)'
[ "$(q "$TGW" -c 'TABLE log')" = 'CREATE TABLE' ] || fail "the trigger saw $(q "$TGW" -c 'TABLE log' | tr '\n' ' ')"
