# Right: no mismatch. A BEFORE UPDATE trigger looks a row up by a column of NEW, and turns the change down with RETURN OLD. A later commit changes that row.
# Takes: plain use: a trigger that vetoes an update with RETURN OLD, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<SQL
CREATE TABLE depot (id int PRIMARY KEY, open bool);
CREATE TABLE parcel (id int PRIMARY KEY, depot int REFERENCES depot);
INSERT INTO depot VALUES (1, true), (2, false);
INSERT INTO parcel VALUES (1, 1);
CREATE FUNCTION keep_out() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN IF NOT EXISTS (SELECT FROM depot WHERE id = NEW.depot AND open) THEN RETURN $(when OLD NULL); END IF; RETURN NEW; END';
CREATE TRIGGER keep_out BEFORE UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION keep_out();
SQL
clients <<'PY'
start()
run(a, 'SELECT pg_sleep(2)', 'UPDATE parcel SET depot = 2 WHERE id = 1 RETURNING depot')
run(b, 'UPDATE depot SET open = true WHERE id = 2')
PY
no_false_alarm 0
