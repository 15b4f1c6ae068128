# npgsql/efcore.pg 2069: an ORM uses xmin as each row's version, and a restore gives other ones. Right: an unchanged server can pass, and a changed trigger is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE kiln (id int PRIMARY KEY, heat int, fuel int, edition int NOT NULL DEFAULT 0); INSERT INTO kiln SELECT g, 0, 0 FROM generate_series(1, 10) g' \
  -c 'CREATE FUNCTION burn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fuel := NEW.heat * 2; NEW.edition := OLD.edition + 1; RETURN NEW; END $$' \
  -c 'CREATE TRIGGER burn BEFORE UPDATE ON kiln FOR EACH ROW EXECUTE FUNCTION burn()'
cluster; start
VERSION=$(when xmin edition) sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
v = os.environ['VERSION']
for i in range(40):
    heat, seen = a.execute(f'SELECT k.heat, k.{v} FROM kiln AS k WHERE k.id = %s', [i % 10 + 1]).fetchone()
    a.execute(f'UPDATE kiln SET heat = %s WHERE id = %s AND {v} = %s RETURNING {v}', [heat + 5, i % 10 + 1, seen]); assert a.rowcount == 1
    b.execute('SELECT sum(fuel) FROM kiln')
P
stop; passes
caught -c 'CREATE OR REPLACE FUNCTION burn() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fuel := NEW.heat * 3; NEW.edition := OLD.edition + 1; RETURN NEW; END $$'
