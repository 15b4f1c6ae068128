# An untouched clone is adopted, and replays as `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup <<SQL
CREATE TABLE ddl_log (tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END';
CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_ddl();
ALTER EVENT TRIGGER audit ENABLE $(trigger echo ALWAYS);
SQL
backup; start_without_copy
q "$GW" -c 'SELECT count(*) FROM ddl_log' >/dev/null
stop
recover lsn "$(recover_to lsn)"
adopt
expect 'consistent|inconclusive|regressions|refused'
[ "$got" = consistent ] || fail "adopt succeeded, and the replay says $got: $(jq -r .reason "$W/run.json" | cut -c1-150)"
