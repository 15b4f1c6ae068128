# Pooled statements send four bytes for columns that were widened before the capture and during it. The test database changes those tables too.
# Right: beside a new column they are no mismatch, and their rows are stored. A type that only the test database changes is a mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE early (n int, m int); CREATE TABLE untold (n int, m int); CREATE TABLE late (n int, m int)'
clients <<'PY'
link = a.connection.pgconn
def prepare(table):
    link.prepare(table, b'INSERT INTO %s VALUES ($1, $2)' % table)
    if table != b'untold': link.describe_prepared(table)
for table in b'early', b'untold': prepare(table)
run(b, 'ALTER TABLE early ALTER n TYPE bigint', 'ALTER TABLE untold ALTER n TYPE bigint')
start()
prepare(b'late'); run(b, 'ALTER TABLE late ALTER n TYPE bigint')
for table in b'early', b'untold', b'late':
    assert link.exec_prepared(table, [b'\0\0\0\7'] * 2, [1, 1]).command_tuples == 1
PY
change -c 'ALTER TABLE early ADD note text; ALTER TABLE untold ADD note text; ALTER TABLE late ADD note text'; no_false_alarm 3
change -c 'ALTER TABLE early ALTER m TYPE bigint'; expect regressions
