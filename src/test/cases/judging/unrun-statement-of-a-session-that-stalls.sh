# Three sessions prepare a statement each, and never run it. One leaves amid its transaction, one still has that open at the stop,
# and one is idle from before the start. Right: a change that breaks them is `inconclusive`, and the verdict quotes each. Promise V9.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT 1 AS abandoned, 2 AS unended, 3 AS idle'
cluster
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os, subprocess
def capture(verb): subprocess.run([os.environ['REPRISE'], 'capture', verb, 'c'], check=True, stdout=subprocess.DEVNULL)
def prepare(session, column): assert session.connection.pgconn.prepare(b'rare', b'SELECT %s FROM v' % column).status == 1
pool = [psycopg.connect(sys.argv[1], autocommit=True).cursor() for _ in range(3)]
for session in pool: prepare(session, b'idle')
capture('start')
for id, session, column in (1, a, b'abandoned'), (2, b, b'unended'):
    session.execute('BEGIN')
    session.execute(f'INSERT INTO t VALUES ({id})')
    prepare(session, column)
a.connection.close()
capture('stop')
PY
expect consistent
change -c 'CREATE INDEX ON t (id)'; expect consistent
change -c 'DROP VIEW v; CREATE VIEW v AS SELECT 0 AS other'; expect inconclusive
for column in abandoned unended idle; do
  grep -q "prepared .SELECT $column FROM v" "$W/run.json" || fail "the verdict does not quote the $column one: $(summary)"
done
