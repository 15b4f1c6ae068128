# A pooled statement sends four bytes for a column that was widened before the capture. It also names a column that only the test database widens.
# Right: no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int, m int)'
clients <<'PY'
link = a.connection.pgconn
link.prepare(b's', b'INSERT INTO t (n, m) VALUES ($1, 1)'); link.describe_prepared(b's')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
assert link.exec_prepared(b's', [b'\0\0\0\7'], [1]).command_tuples == 1
PY
change -c 'ALTER TABLE t ALTER m TYPE bigint'; no_false_alarm 1
