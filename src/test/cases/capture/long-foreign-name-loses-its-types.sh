# A statement's name has 63 bytes or more beyond ASCII. It is prepared and never described, and its column is widened before the capture.
# Right: no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
name = ('s' + 'ö' * 40).encode()
link.prepare(name, b'INSERT INTO t VALUES ($1)')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
assert link.exec_prepared(name, [b'\0\0\0\7'], [1]).command_tuples == 1
PY
expect consistent
