# A client prepares a statement with a time constant, changes its time zone, and only then runs it. With CONTROL=1 it changes the zone first.
# Right: no mismatch. Promises B2, B3.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2020-01-02 00:00+00')"
cluster; start
PYTHONPATH=${CASES_LIB%/*} "$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import os, psycopg2, sys
from _wire import *
a = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
steps = [parse("p", "SELECT count(*) FROM t WHERE at = '01/02/2020'") + SYNC, simple("SET TIME ZONE 'Japan'")]
for step in steps[::-1] if os.environ.get("CONTROL") else steps:
    a.say(step)
print(a.say(bind("", "p"), execute(""), SYNC))
PY
stop
no_false_alarm 1
