# As killed-leader-leaves-too-early, but the worker takes its key from a table. Right: `consistent`. Promises B2, V1. CONTROL=1 gives it the key as a constant.
# Cause: ordering/LockCalls tells keys apart only by plain arguments, so the leader leaves ahead of the worker's call.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_broken-links.sh"
servers
setup -c 'CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (2)'
cluster
export DIRECT
start
clients <<'PY'
leader, follower, worker = connect(), connect(), connect()
leader.execute("SELECT pg_advisory_lock(1)")
worker.execute("SELECT pg_advisory_xact_lock(2)" if control else "SELECT pg_advisory_xact_lock(id) FROM jobs")
assert not follower.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0]
for _ in range(6):
    worker.execute("SELECT 1;" * 5000)
    time.sleep(1)
psycopg.connect(os.environ["DIRECT"]).execute("SELECT pg_terminate_backend(%s)", [leader.info.backend_pid])
connect().execute("SELECT pg_advisory_lock(1)")
follower.execute("SELECT 1")
PY
gap_or_consistent
