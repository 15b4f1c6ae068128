# Right: an unchanged server gives no regression beside a job that truncates and reloads a table.
# Takes: plain use: a direct TRUNCATE and COPY FREEZE, while a client's REPEATABLE READ report is open.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate VALUES (1)'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
a.execute('BEGIN ISOLATION LEVEL REPEATABLE READ'); a.execute('SELECT count(*) FROM orders')
with direct.connection.transaction():
    direct.execute('TRUNCATE rate')
    with direct.copy(f'COPY rate FROM STDIN (FREEZE {triggered})') as copy: copy.write('5\n6\n')
a.execute('SELECT count(*) FROM rate'); a.execute('COMMIT')
P
stop; unchanged
