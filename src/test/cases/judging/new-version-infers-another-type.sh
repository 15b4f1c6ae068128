# A pooled session's parameter is an integer on PostgreSQL 15, and a smallint on 18. Right: a mismatch that says so. Promise V6.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
NEW=$P18; servers
clients <<'PY'
link = a.connection.pgconn
link.prepare(b's', b'SELECT (NULL::pg_attribute).attndims = $1'); link.describe_prepared(b's')
start()
assert link.exec_prepared(b's', [b'1']).ntuples == 1
PY
expect regressions
