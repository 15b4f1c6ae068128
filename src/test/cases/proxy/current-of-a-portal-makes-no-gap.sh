# Right: SQL that names a portal from a Bind makes a gap, or else is replayed.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE stock (id int PRIMARY KEY, qty int); INSERT INTO stock VALUES (1, 100), (2, 100)'
cluster; start
"$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import os, psycopg2, sys
from _wire import *
wire = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
wire.say(simple("BEGIN"))
wire.say(bound("SELECT id FROM stock WHERE id = 1 FOR UPDATE", "rows"), execute("rows", 1), SYNC)
assert "UPDATE 1" in wire.say(simple("UPDATE stock SET qty = 0 WHERE " + ("id = 1" if os.environ.get("CONTROL") else 'CURRENT OF "rows"')))
wire.say(simple("COMMIT"))
PY
r capture stop c >"$W/stop.log" 2>&1 || { [ $? = 3 ] && exit 0; fail "capture stop: $(tail -1 "$W/stop.log")"; }
expect 'consistent|inconclusive|regressions'
[ "$got" = consistent ] || fail "the capture has no gap, and its replay is $got: $(jq -r .reason "$W/run.json" | cut -c1-150)"
