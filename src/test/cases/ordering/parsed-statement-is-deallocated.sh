# A client deallocates statements of Parse messages: one whose name a PREPARE had before a DISCARD ALL, one that is named "all", and one in a DO block.
# Right: no mismatch, and only the block is undecidable.
. "$CASES_LIB"
servers
cluster; start
PYTHONPATH=${CASES_LIB%/*} "$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import psycopg2, sys
from _wire import *
a = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
a.say(simple("PREPARE s1 AS SELECT 1")); a.say(simple("DISCARD ALL"))
for name, drop in [("s1", "DEALLOCATE s1"), ("all", 'DEALLOCATE "all"'), ("s2", "DO $$ BEGIN EXECUTE 'DEALLOCATE s2'; END $$")]:
    a.say(parse(name, "SELECT 2"), bind("", name), execute(""), SYNC); a.say(simple(drop))
PY
stop
no_false_alarm 1
