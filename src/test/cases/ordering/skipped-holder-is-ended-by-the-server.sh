# A worker skips the job that another holds. The server then ends that one, and the worker, which waits for the row by now, gets it.
# Right: `consistent`. CONTROL=1 has the holder roll back.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE job (id int PRIMARY KEY, tries int); INSERT INTO job VALUES (1, 0), (2, 0)'
clients <<'PY'
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True)
start()
run(a, 'BEGIN', 'UPDATE job SET tries = 5 WHERE id = 1')
run(b, 'BEGIN', 'SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED', 'DELETE FROM job WHERE id = 2', 'COMMIT')
waiter = behind(b, 'UPDATE job SET tries = tries + 1 WHERE id = 1')
if TRIGGER: direct.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL")
else: run(a, 'ROLLBACK')
waiter.join()
run(b, 'SELECT * FROM job FOR UPDATE SKIP LOCKED')
PY
expect consistent
