# A migration adds a column between an unnamed statement's Parse and its Bind, and behind a PREPARE from before the start. Both get 0A000.
# With CONTROL=1 there is no migration. Right: `consistent`. Promises B2, B3.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
cluster
PYTHONPATH=${CASES_LIB%/*} "$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import os, psycopg2, subprocess, sys
from _wire import *
a, b = (Wire(psycopg2.connect(sys.argv[1], sslmode="disable")) for _ in "ab")
def add(column): os.environ.get("CONTROL") or b.say(simple(f"ALTER TABLE t ADD {column} int DEFAULT 0"))
sql = "SELECT * FROM t WHERE id = 1"
a.say(simple("PREPARE s AS " + sql))
add("c")
subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True, capture_output=True)
a.say(simple("EXECUTE s"))
a.say(parse("", sql), message(b"D", b"S\0"), SYNC)
add("d")
a.say(bind("", ""), execute(""), SYNC)
a.say(simple(sql))
PY
stop
[ -n "${CONTROL:-}" ] || [ "$(grep -c 'cached plan must not change' "$W/production.log")" -ge 2 ] || fail "set-up: a statement was not stale"
expect consistent
