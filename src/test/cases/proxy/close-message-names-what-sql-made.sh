# A Close message ends a cursor from DECLARE, and in a second capture a statement from PREPARE. With CONTROL=1 SQL ends them.
# Right: each capture has a gap, since a replay would keep the name. Promise B3.
. "$CASES_LIB"
servers
cluster
for kind in P S; do
  r capture start $kind >/dev/null 2>&1 || fail "set-up: the start"
  PYTHONPATH=${CASES_LIB%/*} "$PY" - "$GW" $kind <<'PY' || fail "set-up: the client failed"
import os, psycopg2, sys
from _wire import *
a, kind = Wire(psycopg2.connect(sys.argv[1], sslmode="disable")), sys.argv[2]
make, close = ("PREPARE k AS", "DEALLOCATE k") if kind == "S" else ("DECLARE k CURSOR FOR", "CLOSE k")
a.say(simple("BEGIN"))
for _ in "12":
    a.say(simple(make + " SELECT 1"))
    if os.environ.get("CONTROL"):
        a.say(simple(close))
    a.say(message(b"C", kind.encode() + b"k\0"), SYNC)
a.say(simple("COMMIT"))
PY
  r capture stop $kind >"$W/stop.log" 2>&1
  ended=$?
  if [ -n "${CONTROL:-}" ]; then [ $ended = 0 ]; else [ $ended = 3 ] && grep -q 'closed what it had made' "$W/stop.log"; fi || fail "the stop exits $ended after a Close of kind $kind"
done
