# A session prepares a statement that the new version refuses, never runs it, and stays connected past the cut. A whole replay is
# `inconclusive`, but a stretch and a sliced run are `consistent`. Right: `inconclusive`. A statement that is run later is judged as a request,
# so it can be accepted (the control has only that one). Promises V9, L2.
# Cause: Preparations made its remarks as the session ended.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
NEW=$P18
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE marker ()'
clients <<'PY'
start()
link = a.connection.pgconn
if TRIGGER: assert not link.prepare(b'never', b'SELECT checkpoints_timed FROM pg_stat_bgwriter').error_message
assert not link.prepare(b'later', b'SELECT * FROM pg_stat_bgwriter').error_message
assert link.describe_prepared(b'later').nfields
run(a, 'SELECT 1')
assert link.exec_prepared(b'later', []).ntuples
run(a, 'TABLE marker', *['SELECT 1'] * 30)
PY
marker=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$marker" ] || fail "set-up: no marker"
check() {
  expect "$(when inconclusive consistent)" --allow-undecidable 100 "$@"
  trigger grep -q 'prepared `SELECT checkpoints_timed' "$W/run.json" || fail "the verdict does not quote the statement"
  ! grep -q 'prepared `SELECT \*' "$W/run.json" || fail "the verdict quotes a statement that was run"
}
check
check --from 1 --until "$marker"
check --slices 2
