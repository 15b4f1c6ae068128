# A write or a locking read by key waits for another session's change to its row, and the server computes the row again. So it draws twice,
# or its function writes or raises twice. A replay has no wait. Right: no mismatch, with row changes or without, and a trigger that runs
# once after such a wait is still judged. Promises B3 and V1.
# Cause: a statement that had waited for its own row was taken to do just what it does with no wait.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers "-c wal_level=${WAL_LEVEL:-replica} -c max_slot_wal_keep_size=1GB"
setup <<'SQL'
CREATE SEQUENCE edition;
CREATE TABLE parcel (id int PRIMARY KEY, n int, edition bigint DEFAULT nextval('edition'));
INSERT INTO parcel SELECT i, 0 FROM generate_series(1, 9) i;
CREATE TABLE quoted (n int);
CREATE FUNCTION quote(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO quoted VALUES (n) RETURNING n + 10';
CREATE FUNCTION fee(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING 'fee of %', n; RETURN n + 10; END $$;
CREATE FUNCTION charge(int) RETURNS void LANGUAGE sql AS 'UPDATE parcel SET n = fee(n) WHERE id = $1';
CREATE TABLE crate (id int PRIMARY KEY, n int CHECK (fee(n) > 0)); INSERT INTO crate VALUES (1, 0);
CREATE TABLE van (id int PRIMARY KEY, n int); INSERT INTO van VALUES (1, 0);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'load of %', NEW.n; RETURN NEW; END $$;
CREATE TRIGGER tell BEFORE UPDATE ON van FOR EACH ROW EXECUTE FUNCTION tell();
SQL
clients <<'PY'
def waits(table, key, *statements):
    run(a, 'BEGIN', f'UPDATE {table} SET n = n + 1 WHERE id = {key}')
    if not TRIGGER: run(a, 'COMMIT', 'BEGIN')
    other = behind(b, *statements)
    run(a, 'COMMIT'); other.join()
start()
waits('van', 1, 'UPDATE van SET n = abs(n) + 5 WHERE id = 1')
waits('crate', 1, 'UPDATE crate SET n = n + 5 WHERE id = 1')
waits('parcel', 1, 'BEGIN', 'SELECT fee(n) FROM parcel WHERE id = 1 FOR UPDATE', 'COMMIT')
waits('parcel', 2, 'SELECT charge(2)')
waits('parcel', 3, 'DELETE FROM parcel WHERE id = 3 AND fee(n) > 0')
waits('parcel', 4, "UPDATE parcel SET edition = nextval('edition') WHERE id = 4 RETURNING edition")
waits('parcel', 5, 'UPDATE parcel SET edition = DEFAULT WHERE id = 5 RETURNING edition')
waits('parcel', 6, 'UPDATE parcel SET n = quote(n) WHERE id = 6')
run(a, 'SELECT count(*) FROM quoted', 'TABLE parcel', 'INSERT INTO parcel VALUES (10, 0) RETURNING edition')
PY
no_false_alarm 9
change -c "CREATE OR REPLACE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.n < 5 THEN RAISE NOTICE ''load of %'', NEW.n; END IF; RETURN NEW; END'"
expect regressions
