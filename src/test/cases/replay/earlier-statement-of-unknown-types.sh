# A LATIN1 client has prepared a statement whose name the server spells otherwise. It is never described, and its column is widened before the capture.
# CONTROL=1 widens none. Right: no regression, though the capture lacks that statement's types. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
run(a, 'SET client_encoding = LATIN1')
link.prepare(b's\xf6', b'SELECT count(*) FROM t WHERE n = $1')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
assert link.exec_prepared(b's\xf6', [b'\0\0\0\7'], [1]).ntuples == 1
PY
no_false_alarm 1
