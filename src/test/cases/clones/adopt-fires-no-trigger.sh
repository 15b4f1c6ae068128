# Neither dropping a subscription nor refilling an unlogged table sets off a trigger that is enabled ALWAYS.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c "CREATE SUBSCRIPTION rates CONNECTION '${DIRECT%/*}/postgres' PUBLICATION rates WITH (connect = false)" 2>/dev/null
setup <<'SQL'
CREATE TABLE audit (what text);
CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_op); RETURN NULL; END';
CREATE TRIGGER log_row AFTER INSERT OR TRUNCATE ON cache EXECUTE FUNCTION log_row();
ALTER TABLE cache ENABLE ALWAYS TRIGGER log_row;
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
ALTER EVENT TRIGGER log_ddl ENABLE ALWAYS;
SQL
backup; start_without_copy; work
q "$GW" -c "INSERT INTO cache (value) VALUES ('c')" -c 'TABLE audit' >/dev/null
stop
recover lsn "$(recover_to lsn)" 'max_logical_replication_workers = 0'
adopt
! finds "$CLONE" audit || fail "adopt set off: $(q "$CLONE" -c 'TABLE audit' | paste -s)"
expect consistent
