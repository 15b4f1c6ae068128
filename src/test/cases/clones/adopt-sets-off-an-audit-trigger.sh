# Adopt drops the subscription, and takes the untouched clone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
trigger setup -c "CREATE SUBSCRIPTION rates CONNECTION '${DIRECT%/*}/postgres' PUBLICATION rates WITH (connect = false)" 2>/dev/null
setup <<'SQL'
CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
SQL
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)" 'max_logical_replication_workers = 0'
adopt
expect consistent
