# Statements with a long name, or one that is not ASCII, are prepared and never described. Their column is widened before the capture. Right: no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
names = 'größe'.encode(), b's' * 80
for name in names: link.prepare(name, b'INSERT INTO t VALUES ($1) -- %d' % len(name))
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
for name in names: assert link.exec_prepared(name, [b'\0\0\0\7'], [1]).command_tuples == 1
PY
no_false_alarm 2
