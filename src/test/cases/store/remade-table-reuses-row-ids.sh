# A table with no primary key is dropped and made again twice, while read-only transactions overlap those steps. One transaction then inserts two rows.
# Right: the table has both. Promises S1, S8. With CONTROL=1 no transaction outlasts the second drop.
# The sleeps let the store forget what no snapshot sees.
. "$CASES_LIB"
store
sessions "$GW" <<'PY' || exit 1
import os
def reader():
    it = psycopg.connect(sys.argv[1]); time.sleep(1); it.execute('SELECT * FROM other'); time.sleep(1); return it
a.execute('CREATE TABLE other (id int PRIMARY KEY)')
a.execute('CREATE TABLE log (note text)')
a.execute("INSERT INTO log VALUES ('yesterday')")
time.sleep(35)  # A new sequencer forgets nothing in its first 30 s.
first = reader()
a.execute('DROP TABLE log')
second = reader()
a.execute('CREATE TABLE log (note text)')
a.execute('DROP TABLE log')
third = reader()
if os.environ.get('CONTROL'): third.close()
a.execute('CREATE TABLE log (note text)')
first.close(); time.sleep(3)
a.execute('BEGIN')
a.execute("INSERT INTO log VALUES ('order 1')")
second.close(); time.sleep(3)
a.execute("INSERT INTO log VALUES ('order 2')")
a.execute('COMMIT')
rows = sorted(it for it, in a.execute('SELECT note FROM log'))
if rows != ['order 1', 'order 2']: sys.exit(f'two inserts were confirmed, and the table has {rows}')
PY
