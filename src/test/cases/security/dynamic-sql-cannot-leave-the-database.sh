# Dynamic SQL writes a file, sets a database's default, reloads the server and grants a role, from a table, a DO block and a deferred trigger.
# Right: none of it reaches the test server, and dynamic SQL that only has such words as data is replayed. Promise T7.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup <<'SQL'
CREATE TABLE steps (id int, command text);
CREATE TABLE notes (words text);
CREATE FUNCTION step(n int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command FROM steps WHERE id = n; EXCEPTION WHEN OTHERS THEN END $$;
CREATE TABLE due (id int);
CREATE FUNCTION at_commit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM step(NEW.id); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON due INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION at_commit();
CREATE FUNCTION reload() RETURNS boolean LANGUAGE sql AS 'SELECT pg_reload_conf()';
INSERT INTO steps VALUES (0, $$INSERT INTO notes VALUES ('; CREATE ROLE x; pg_reload_conf()') -- ; DROP ROLE x$$),
  (1, $$/* nightly */ COPY notes TO PROGRAM 'cat >marker'$$), (2, $$SELECT 1; ALTER ROLE "clerk" SET work_mem = '7MB'$$),
  (3, $$DO 'BEGIN GRANT pg_monitor TO clerk; END'$$), (4, 'SELECT reload()');
SQL
cluster
replayed() {
  [ -z "${got:-}" ] || r capture delete c >/dev/null 2>&1
  capture -c "$2"; expect "$1"
}
replayed consistent 'SELECT step(0)'
for statement in 'SELECT step(1)' 'INSERT INTO due VALUES (2)' 'DO $$ BEGIN EXECUTE (SELECT command FROM steps WHERE id = 3); END $$' 'SELECT step(4)'; do
  replayed inconclusive "$statement"
  grep -q 'outside the test database' "$W/run.json" || fail "the verdict does not say why $statement was stopped"
done
[ -e "$W/production/marker" ] || fail "set-up: production wrote no file"
[ ! -e "$W/test/marker" ] || fail "the replay wrote a file on the test server"
[ "$(q "$SERVER" -c "SELECT rolconfig IS NULL AND NOT pg_has_role(oid, 'pg_monitor', 'MEMBER') FROM pg_roles WHERE rolname = 'clerk'")" = t ] || fail "the replay altered a role"
! grep -q SIGHUP "$W/test.log" || fail "the replay reloaded the test server"
