# A session has a temporary table and two prepared statements, one of them on that table, and is idle from before the start.
# Right: nothing is in doubt, and only a change that breaks the other statement is `inconclusive`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE VIEW v AS SELECT 1 AS idle; CREATE TABLE other (n int)'
cluster
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os, subprocess
def capture(verb): subprocess.run([os.environ['REPRISE'], 'capture', verb, 'c'], check=True, stdout=subprocess.DEVNULL)
a.execute('CREATE TEMP TABLE scratch (n int)')
for name, text in (b'rare', b'SELECT idle FROM v'), (b'own', b'SELECT n FROM scratch'):
    assert a.connection.pgconn.prepare(name, text).status == 1
capture('start')
b.execute('SELECT 1')
capture('stop')
PY
expect consistent
change -c 'ALTER TABLE other ADD CHECK (n > 0)'; expect consistent
change -c 'DROP VIEW v; CREATE VIEW v AS SELECT 0 AS renamed'; expect inconclusive
grep -q "prepared .SELECT idle FROM v" "$W/run.json" || fail "the verdict does not quote it: $(summary)"
