# Pooled statements send four bytes for columns that were widened before the capture and during it. One was never described.
# Right: on a newer version just those are undecidable, and their rows are stored. A column that only the test database widens is a mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
NEW=$P18; servers; setup -c 'CREATE TABLE early (n int); CREATE TABLE untold (n int); CREATE TABLE late (n int); CREATE TABLE kept (n int)'
clients <<'PY'
link = a.connection.pgconn
def prepare(table):
    link.prepare(table, b'INSERT INTO %s VALUES ($1)' % table)
    if table != b'untold': link.describe_prepared(table)
for table in b'early', b'untold', b'kept': prepare(table)
run(b, 'ALTER TABLE early ALTER n TYPE bigint', 'ALTER TABLE untold ALTER n TYPE bigint')
start()
prepare(b'late'); run(b, 'ALTER TABLE late ALTER n TYPE bigint')
for table in b'early', b'untold', b'late', b'kept':
    assert link.exec_prepared(table, [b'\0\0\0\7'], [1]).command_tuples == 1
PY
no_false_alarm 3
jq -e '.undecidable == 3 and .final_state == "equal"' "$W/run.json" >/dev/null || fail "$(jq -c '{undecidable, final_state}' "$W/run.json")"
change -c 'ALTER TABLE kept ALTER n TYPE bigint'; expect regressions
