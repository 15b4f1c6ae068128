# An ORM has xmin as the row's version, and row security turns one of its updates away.
# Right: a policy that now lets a clerk update a closed order is not `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; q "$SERVER" -c 'CREATE ROLE clerk LOGIN'
setup -c 'CREATE ROLE clerk LOGIN; CREATE TABLE orders (id int PRIMARY KEY, cents int, closed bool, edition int); INSERT INTO orders VALUES (1, 10, true, 0), (2, 10, false, 0); GRANT ALL ON orders TO clerk' \
  -c 'ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY reads ON orders FOR SELECT USING (true); CREATE POLICY edits ON orders FOR UPDATE USING (NOT closed)'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
c, v = psycopg.connect(sys.argv[1], user='clerk', autocommit=True), 'xmin' if triggered else 'edition'
for id, rows in (1, 0), (2, 1):
    seen, = c.execute(f'SELECT {v} FROM orders WHERE id = %s', [id]).fetchone()
    assert c.execute(f'UPDATE orders SET cents = 0 WHERE id = %s AND {v} = %s', [id, seen]).rowcount == rows
    c.execute('SELECT cents FROM orders WHERE id = %s', [id])
P
stop; change -c 'ALTER POLICY edits ON orders USING (true)'; expect 'regressions|inconclusive'
