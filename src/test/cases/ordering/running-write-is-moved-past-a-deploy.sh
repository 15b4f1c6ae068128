# Right: no mismatch. A write is running when another session replaces its function, and so ends with the old code. It must run before that commit, or be in doubt.
# Takes: plain use: CREATE OR REPLACE FUNCTION during a capture, while a write that uses the function runs.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, cents int);
CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3); RETURN 10; END';
SQL
clients <<'PY'
start()
run(a, 'BEGIN')
writer = behind(a, 'INSERT INTO invoice VALUES (1, price()) RETURNING cents', 'COMMIT')
if not TRIGGER: writer.join()
run(b, "CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 20; END'")
writer.join()
PY
no_false_alarm 2
