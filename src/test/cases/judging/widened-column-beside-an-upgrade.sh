# As replay/prepared-before-a-column-is-widened, replayed on a newer version: `regressions`. Right: no mismatch. Promises B2, B3.
# Cause: no capture says what production would infer if it parsed the statement again, so the version may be what altered the type.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
NEW=$P18; servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
link.prepare(b's', b'INSERT INTO t VALUES ($1)'); link.describe_prepared(b's')
if TRIGGER: run(b, 'ALTER TABLE t ALTER n TYPE bigint')
start()
assert link.exec_prepared(b's', [b'1']).command_tuples == 1
PY
no_false_alarm 1
