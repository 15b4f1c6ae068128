# With statement_timeout = 3 s, a prepared query waits 0.3 s for its table and works for 1 s. Its gateway is paused for 4 s meanwhile. While a capture
# records, the query gets 57014 "due to statement timeout". Right: it succeeds, as it does directly and through a paused gateway that is not recording.
# Promise: X2, and "a gateway cancels a statement whose waits and work add up to its statement_timeout". CONTROL=1 records no capture.
# Cause: proxy/Pin binds the query again with no TimeLimit.sending(), so the time in which the server waited for the gateway counts as the statement's.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 0)'
recording
GATEWAY=$(node production-gateway-1 pid)
export GATEWAY DIRECT
before_finish() { kill -CONT "$GATEWAY"; }
same_as_direct <<'PY'
import os, signal
gateway = int(os.environ["GATEWAY"])
c = psycopg.connect(URL, autocommit=True, options="-c statement_timeout=3000")
def query():
    try:
        return c.execute("SELECT n FROM t WHERE pg_sleep(1) IS NOT NULL", prepare=True).fetchall()
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"
query()
holder = psycopg.connect(URL if URL.endswith("twin") else os.environ["DIRECT"])
holder.execute("LOCK t")
answer = meanwhile(query)
await_waiters(1)
time.sleep(0.3)
os.kill(gateway, signal.SIGSTOP)
holder.rollback()
time.sleep(4)
os.kill(gateway, signal.SIGCONT)
print(answer())
PY
