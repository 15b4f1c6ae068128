# Outside a block, a prepared read's Bind waits for a transaction that then commits, and the read runs for long. An administrator runs VACUUM FULL
# on three catalogs, which directly takes a moment. Right: it does not wait while a capture records. CONTROL=1 records no capture.
# Cause: the check of a slow Bind's plan read those catalogs in the client's transaction, which kept their locks.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (seconds int); INSERT INTO t VALUES (0)'
recording
same_as_direct <<'PY'
holder, admin = connect(), connect(options="-c lock_timeout=10000")
reader = psycopg.connect(URL, autocommit=True)
def read():
    try:
        return reader.execute("SELECT pg_sleep(seconds) FROM t", prepare=True).fetchall()
    except psycopg.Error as error:
        return error.sqlstate
read()
holder.execute("BEGIN; LOCK t; UPDATE t SET seconds = 600")
reading = meanwhile(read)
await_waiters(1)
holder.execute("SELECT pg_sleep(0.05); COMMIT")
_wait.waits(reader.cursor(), "PgSleep")
for catalog in "pg_inherits", "pg_proc", "pg_class":
    print(catalog, attempt(admin, f"VACUUM FULL {catalog}"))
reader.cancel()
print(reading())
PY
