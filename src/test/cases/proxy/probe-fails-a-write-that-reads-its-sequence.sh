# Right: a statement that succeeds directly succeeds while a capture records.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE alerts (id serial, relation text);
INSERT INTO alerts (relation) VALUES ('earlier');
CREATE FUNCTION rows_of(relation text) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE total bigint;
BEGIN EXECUTE format('SELECT count(*) FROM %I', relation) INTO total; RETURN total; END $$;
CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT 0';
SQL
recording
same_as_direct <<'PY'
print(attempt(connect(), """INSERT INTO alerts (relation) SELECT relname FROM pg_class
  WHERE CASE WHEN relnamespace = 'public'::regnamespace AND relkind <> 'i' THEN rows_of(relname) > 1000 END"""))
connect().execute("CREATE OR REPLACE FUNCTION peek() RETURNS bigint LANGUAGE sql AS $$ SELECT pg_sequence_last_value('alerts_id_seq') $$")
print(attempt(connect(), "INSERT INTO alerts (relation) SELECT 'nearly full' WHERE peek() > 1000"))
PY
