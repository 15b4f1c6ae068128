# A pooled statement runs in one capture, and again in the next. The test database widens its column. Right: the second capture shows that too. Promise V6.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
link.prepare(b's', b'SELECT count(*) FROM t WHERE n = $1'); link.describe_prepared(b's')
for verb in ('start', 'stop') if TRIGGER else ():
    subprocess.run([os.environ['REPRISE'], 'capture', verb, 'first'], check=True, stdout=subprocess.DEVNULL)
    link.exec_prepared(b's', [b'1'])
start()
assert link.exec_prepared(b's', [b'1']).ntuples == 1
PY
change -c 'ALTER TABLE t ALTER n TYPE bigint'; expect regressions
