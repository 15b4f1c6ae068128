# In a UNION, pooled statements' parameters took their type from a column that was widened before the capture. They also name a column that only the test database widens.
# Right: no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int, m int)'
clients <<'PY'
link = a.connection.pgconn
queries = {b'alone': b'SELECT n FROM t WHERE m > 0 UNION SELECT $1', b'listed': b'SELECT m, n FROM t UNION SELECT m, $1 FROM t'}
for name, query in queries.items():
    link.prepare(name, b'SELECT count(*) FROM (%s) AS u' % query); link.describe_prepared(name)
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
for name in queries: assert link.exec_prepared(name, [b'\0\0\0\7'], [1]).ntuples == 1
PY
change -c "$(when 'ALTER TABLE t ALTER m TYPE bigint' 'SELECT 1')"; no_false_alarm 2
