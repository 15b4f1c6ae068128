# A simple UPDATE outside a transaction block runs for long. An administrator runs VACUUM FULL pg_rewrite, which directly takes a moment.
# While a capture records it waits for that UPDATE. Right: it does not. Promise: X2. CONTROL=1 records no capture.
# Cause: a check for new rules read pg_rewrite ahead of the statement, and outside a block no savepoint can give that lock back.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (n int); INSERT INTO t VALUES (0)'
recording
same_as_direct <<'PY'
holder, writer, admin = connect(), connect(), connect()
holder.execute("BEGIN; SELECT FROM t FOR UPDATE")
update = meanwhile(lambda: attempt(writer, "UPDATE t SET n = 1"))
await_waiters(1)
vacuum = meanwhile(lambda: attempt(admin, "VACUUM FULL pg_rewrite"))
print("VACUUM FULL:", vacuum(15))
holder.execute("COMMIT")
update()
vacuum()
PY
