# The server ends an idle session that holds an advisory lock, and its gateway hears of that only seconds after another session has got the lock.
# Right: `consistent`, or a gap. Promises B2, V1.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_broken-links.sh"
servers
link
start
clients <<'PY'
a, b = connect("shop"), connect()
a.execute("SELECT pg_advisory_lock(7), set_config('idle_session_timeout', '2s', false)")
fault("silence")
b.execute("SELECT pg_advisory_lock(7)")
for _ in range(8):
    b.execute("SELECT pg_sleep(0.5)")
fault("reset")
try:
    a.execute("SELECT 1")
except psycopg.Error:
    pass
PY
gap_or_consistent
