# During the capture, a session prepares an insert with no types and never has it described. It first runs after a migration has widened the column.
# Right: `consistent` on an unchanged server. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
start()
link.prepare(b's', b'INSERT INTO t VALUES ($1)')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
assert link.exec_prepared(b's', [b'\0\0\0\7'], [1]).command_tuples == 1
assert link.exec_prepared(b's', [b'3000000000']).error_field(ord('C')) == b'22003'
PY
expect consistent
