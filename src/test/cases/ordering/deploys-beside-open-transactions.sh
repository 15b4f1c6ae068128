# Right: no mismatch, where routines and rights change beside statements that go on with the old ones. A changed function beside them is still a regression.
# Takes: plain use: REVOKE, CREATE OR REPLACE and DROP FUNCTION during a capture, under load.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; role clerk; setup <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, cents int);
CREATE TABLE note (id int PRIMARY KEY);
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents := 1; RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON invoice FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
CREATE FUNCTION taxed(cents bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT cents * 2';
GRANT ALL ON invoice, note TO clerk;
SQL
clients <<'PY'
start()
clerk = login('clerk')
def attempt(session, *statements):
    for statement in statements:
        try: session.execute(statement)
        except psycopg.Error as error: print(error.sqlstate, statement)

run(clerk, 'BEGIN')
writer = behind(clerk, 'INSERT INTO note SELECT 1 FROM pg_sleep(2)', 'COMMIT')
run(b, 'REVOKE INSERT ON note FROM clerk')
writer.join()
run(b, 'GRANT INSERT ON note TO clerk')
writer = behind(clerk, 'INSERT INTO note SELECT 2 FROM pg_sleep(2)')
run(b, 'REVOKE ALL ON ALL TABLES IN SCHEMA public FROM clerk')
writer.join()

run(a, 'BEGIN', 'INSERT INTO invoice VALUES (1)')
run(b, """DO $$BEGIN CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents := 2; RETURN NEW; END'; END$$""")
run(a, 'INSERT INTO invoice VALUES (2)', 'COMMIT')

run(clerk, 'BEGIN', 'SELECT fee()')
run(b, 'REVOKE EXECUTE ON FUNCTION fee() FROM PUBLIC')
attempt(clerk, 'SELECT fee()', 'COMMIT')
run(a, 'BEGIN', 'SELECT fee()')
run(b, 'DROP FUNCTION fee()')
attempt(a, 'SELECT fee()', 'COMMIT')

run(a, 'SELECT taxed(sum(cents)) FROM invoice')
PY
no_false_alarm 4
change -c "CREATE OR REPLACE FUNCTION taxed(cents bigint) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT cents * 3'"
expect regressions
