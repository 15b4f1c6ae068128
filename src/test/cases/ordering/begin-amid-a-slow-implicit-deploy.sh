# A deploy replaces a function outside a block, and its commit waits for a synchronous standby. A transaction that begins meanwhile keeps the old function.
# Right: no mismatch. CONTROL=1 begins it after the commit.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c synchronous_standby_names=absent -c synchronous_commit=local'
setup -c "CREATE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'"
clients <<'PY'
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True)
start()
run(b, 'SELECT fee()')
run(a, 'SET synchronous_commit = on')
deploy = threading.Thread(target=run, args=(a, "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'"))
deploy.start()
_wait.waits(a, 'SyncRep')
time.sleep(1)
if TRIGGER: run(b, 'BEGIN')
direct.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
deploy.join()
if not TRIGGER: run(b, 'BEGIN')
assert b.execute('SELECT fee()').fetchone()[0] == (1 if TRIGGER else 2)
run(b, 'COMMIT')
PY
no_false_alarm 2
