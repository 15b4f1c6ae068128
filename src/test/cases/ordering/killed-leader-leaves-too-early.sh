# A leader holds an advisory lock and is idle. A follower tries that lock in vain, and a worker takes a lock with another key. 30,000 statements later
# the leader is ended with pg_terminate_backend, and a new one takes the lock. The replay frees the leader's lock at the worker's first statement,
# so the follower gets it, and the new leader does not. Right: `consistent`. Promises B2, V1. CONTROL=1 has the leader disconnect by itself.
# Cause: source/LateEnds moves a killed session's end back to its last answer, however far, and ordering/Departures lets it go at any lock's key.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_broken-links.sh"
servers
cluster
export DIRECT
start
clients <<'PY'
leader, follower, worker = connect(), connect(), connect()
leader.execute("SELECT pg_advisory_lock(1)")
worker.execute("SELECT pg_advisory_xact_lock(2)")
assert not follower.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0]
for _ in range(6):
    worker.execute("SELECT 1;" * 5000)
    time.sleep(1)
if control:
    leader.close()
else:
    psycopg.connect(os.environ["DIRECT"]).execute("SELECT pg_terminate_backend(%s)", [leader.info.backend_pid])
time.sleep(1)
connect().execute("SELECT pg_advisory_lock(1)")
follower.execute("SELECT 1")
PY
gap_or_consistent
