# Right: a query whose last statement has committed is answered with success, as it is directly, even if its client cancels during that commit.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers '-c synchronous_standby_names=missing -c synchronous_commit=local'
twins -c 'CREATE TABLE payments (amount int)'; recording
same_as_direct <<'PY'
client = connect(options="-c synchronous_commit=on")
answer = meanwhile(lambda: attempt(client, "INSERT INTO payments VALUES (100); COMMIT"))
_wait.until(lambda: value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
client.connection.cancel()
print(answer())
print(value("SELECT count(*) FROM payments"), "stored")
PY
