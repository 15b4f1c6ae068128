# The server ends an idle session that holds an advisory lock, and another gets the lock. The first one's link is dead, so its gateway has not heard of that by the stop.
# Right: `consistent`, or a gap. Promises B2, V1.
# Cause: the capture had the session alive to its end, so the replay's other session waited for ever.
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
subprocess.run([os.environ["REPRISE"], "capture", "stop", "c"], capture_output=True)
PY
gap_or_consistent
