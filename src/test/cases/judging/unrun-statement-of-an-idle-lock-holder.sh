# A session holds an advisory lock, has a statement prepared, and is idle from before the start. Another takes a lock of its own.
# Right: nothing is in doubt, and a change that breaks the statement is `inconclusive`. The holder may also wake up later.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE VIEW v AS SELECT 1 AS idle, 2 AS woken'
cluster
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os, subprocess
def capture(verb): subprocess.run([os.environ['REPRISE'], 'capture', verb, 'c'], check=True, stdout=subprocess.DEVNULL)
c = psycopg.connect(sys.argv[1], autocommit=True).cursor()
for key, session, column in (1, a, b'idle'), (3, c, b'woken'):
    session.execute(f'SELECT pg_advisory_lock({key})')
    assert session.connection.pgconn.prepare(b'rare', b'SELECT %s FROM v' % column).status == 1
capture('start')
b.execute('SELECT pg_advisory_xact_lock(2)')
c.execute('SELECT 1')
capture('stop')
PY
expect consistent
change -c 'DROP VIEW v; CREATE VIEW v AS SELECT 0 AS other'; expect inconclusive
for column in idle woken; do
  grep -q "prepared .SELECT $column FROM v" "$W/run.json" || fail "the verdict does not quote the $column one: $(summary)"
done
