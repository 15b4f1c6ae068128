# Right: a named statement keeps production's parameter types across a migration, so an unchanged server gives no mismatch.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE t (n int)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
import os
link, name = a.connection.pgconn, ("einfuegen" if os.environ.get("CONTROL") else "einf\xfcgen").encode()
link.prepare(name, b"INSERT INTO t VALUES ($1)")
b.execute("ALTER TABLE t ALTER n TYPE bigint")
assert link.exec_prepared(name, [b"\0\0\0\7"], [1]).command_tuples == 1
PY
stop
no_false_alarm
