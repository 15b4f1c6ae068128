# A client locks a table with NOWAIT while a start reads it. An index's function keeps the reader there until the client is done.
# Right: the client gets its lock, as it would with no capture.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE SEQUENCE tried;
CREATE FUNCTION slowly() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
  WHILE current_setting('application_name') LIKE '% reads %' AND pg_sequence_last_value('public.tried') IS NULL LOOP PERFORM pg_sleep(0.05); END LOOP;
  RETURN 0;
END $$;
CREATE TABLE t (n int); CREATE INDEX ON t (n) WHERE n > slowly();
SQL
cluster
trigger start & starting=$!
trigger await activity "application_name LIKE '% reads %' AND wait_event = 'PgSleep'"
said=$(q "$GW" -c 'BEGIN; LOCK t NOWAIT; COMMIT' 2>&1)
setup -c "SELECT nextval('tried')"; wait $starting
[ -z "$said" ] || fail "$said"
