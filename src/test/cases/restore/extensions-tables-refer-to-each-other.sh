# Users have added rows to three tables of an extension. The first refers to the second, and the third has shipped rows and a generated column.
# An event trigger is enabled ALWAYS, and a plain user owns their schema. Right: the capture replays.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
before_start() {
  mkdir "$W/extension"
  echo "default_version = '1'" >"$W/extension/units.control"
  echo "CREATE TABLE unit (kind int); CREATE TABLE kind (id serial PRIMARY KEY); ALTER TABLE unit ADD FOREIGN KEY (kind) REFERENCES kind;
    CREATE TABLE scale (id int, twice int GENERATED ALWAYS AS (id * 2) STORED); INSERT INTO scale VALUES (1);
    SELECT pg_extension_config_dump('unit', ''); SELECT pg_extension_config_dump('kind', ''); SELECT pg_extension_config_dump('kind_id_seq', '');
    SELECT pg_extension_config_dump('scale', 'WHERE scale.id > 1')" >"$W/extension/units--1.sql"
  chmod -R a+rX "$W/extension"
  for server in production test; do echo "extension_control_path = '\$system:$W'" >>"$W/$server/postgresql.conf"; done
}
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
ALTER DATABASE app OWNER TO clerk; CREATE EXTENSION units;
INSERT INTO kind DEFAULT VALUES; INSERT INTO unit VALUES (1); INSERT INTO scale VALUES (2); SELECT lo_from_bytea(70000, 'a');
CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE LOG 'fired'; END $$;
CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note(); ALTER EVENT TRIGGER note ENABLE ALWAYS;
SQL
capture -c 'SELECT *, lo_get(70000) FROM unit, kind, scale ORDER BY scale.id'
! grep -q 'LOG:  fired' "$W/production.log" || fail "the capture fired the event trigger"
expect consistent
