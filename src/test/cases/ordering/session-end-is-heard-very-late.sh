# The server ends an idle session that holds an advisory lock. Its gateway hears of that only after another has got the lock, and 30,000 statements have run.
# Right: `consistent`, or a gap. Promises B2, V1.
# Cause: the ordering pass waited for such news for a bounded time only.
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
for _ in range(3):
    b.execute("SELECT 1;" * 10000)
for _ in range(8):
    b.execute("SELECT pg_sleep(0.5)")
fault("reset")
try:
    a.execute("SELECT 1")
except psycopg.Error:
    pass
PY
gap_or_consistent
