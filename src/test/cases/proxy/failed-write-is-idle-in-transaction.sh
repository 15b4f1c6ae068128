# A simple autocommit write fails while its gateway stands still for longer than the session's idle_in_transaction_session_timeout.
# Right: the client gets the write's error and keeps its session, since it has opened no transaction. Promise: X2.
# Cause: proxy/WriteBlock sent the ROLLBACK of the gateway's own block only once it had read the error.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (id int PRIMARY KEY)'
recording
GATEWAY_PID=$(node production-gateway-1 pid)
export GATEWAY_PID DIRECT
same_as_direct <<'PY'
import os, signal
gateway = int(os.environ["GATEWAY_PID"])
observer = psycopg.connect(os.environ["DIRECT"], autocommit=True)
holder = psycopg.connect(URL if URL.endswith("twin") else os.environ["DIRECT"])
writer = connect(options="-c idle_in_transaction_session_timeout=2000", application_name="writer")
holder.execute("INSERT INTO t VALUES (1)")
writing = meanwhile(lambda: attempt(writer, "INSERT INTO t VALUES (1)"))
await_waiters(1)
os.kill(gateway, signal.SIGSTOP)
try:
    holder.commit()
    _wait.until(lambda: not observer.execute(
        "SELECT FROM pg_stat_activity WHERE application_name = 'writer' AND (state = 'active' OR state_change > now() - interval '3 s')").rowcount)
finally:
    os.kill(gateway, signal.SIGCONT)
print(writing(), attempt(writer, "INSERT INTO t VALUES (2)"))
PY
