# One client is idle in a transaction that has run a simple UPDATE. An administrator runs VACUUM FULL pg_rewrite, which directly takes a moment.
# While a capture records it waits for that transaction, and another client's UPDATE of another table waits behind it and times out.
# Right: neither waits. Promise: X2. CONTROL=1 records no capture.
# Cause: a check for new rules read pg_rewrite in the client's transaction, which keeps that lock until its end.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (n int); CREATE TABLE other (n int)'
recording
same_as_direct <<'PY'
idle, admin, c = connect(), connect(), connect(options="-c lock_timeout=5000")
c.execute("UPDATE other SET n = 1")
idle.execute("BEGIN")
idle.execute("UPDATE t SET n = 1")
vacuum = meanwhile(lambda: attempt(admin, "VACUUM FULL pg_rewrite"))
print("VACUUM FULL:", vacuum(15))
print("UPDATE:", attempt(c, "UPDATE other SET n = 2"))
idle.execute("COMMIT")
vacuum()
PY
