# Right: an unchanged server gives no regression, and each write takes effect once.
# Takes: plain use: xmin as the row's version, on a table with a soft-delete trigger.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE item (id int PRIMARY KEY, gone bool, edition int); INSERT INTO item VALUES (1, false, 0)' \
  -c 'CREATE FUNCTION soft() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE item SET gone = true WHERE id = OLD.id; RETURN NULL; END $$' \
  -c 'CREATE TRIGGER soft BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION soft()'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
v = 'xmin' if triggered else 'edition'
seen, = a.execute(f'SELECT {v} FROM item WHERE id = 1').fetchone()
a.execute(f'DELETE FROM item WHERE id = %s AND {v} = %s', [1, seen])
assert a.execute('SELECT gone FROM item WHERE id = 1').fetchone()[0]
P
stop; unchanged
