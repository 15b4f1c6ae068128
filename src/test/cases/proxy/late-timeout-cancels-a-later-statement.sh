# With statement_timeout = 3 s, an UPDATE waits 1 s for its table, works on, and times out. The server takes no new connection for some seconds, as in a
# storm of logins or after a lost SYN. Through a recording gateway the session's next UPDATE, which needs 2 s, then gets 57014 "due to user request".
# Right: it succeeds, as on a direct connection. Nobody has cancelled it. Promise: X2. CONTROL=1 records no capture.
# Cause: proxy/TimeLimit sends a cancel over a new connection, and Session.standStill waits only 500 ms for that to arrive. It then hits whatever runs.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (id int, n int); INSERT INTO t VALUES (1, 0)'
recording
POSTMASTER=$(head -1 "$W/production/postmaster.pid")
export POSTMASTER
before_finish() { kill -CONT "$POSTMASTER"; }
same_as_direct <<'PY'
import os, signal
postmaster = int(os.environ["POSTMASTER"])
holder, c = connect(), connect(options="-c statement_timeout=3000")
holder.execute("BEGIN; LOCK t")
slow = meanwhile(lambda: attempt(c, "UPDATE t SET n = 1 WHERE pg_sleep(10) IS NOT NULL"))
await_waiters(1)
time.sleep(1)
os.kill(postmaster, signal.SIGSTOP)
holder.execute("COMMIT")
print(slow()[:5])
later = meanwhile(lambda: attempt(c, "UPDATE t SET n = 2 WHERE pg_sleep(2) IS NOT NULL"))
time.sleep(1)
os.kill(postmaster, signal.SIGCONT)
print(later(), "and n is", value("SELECT n FROM t"))
PY
