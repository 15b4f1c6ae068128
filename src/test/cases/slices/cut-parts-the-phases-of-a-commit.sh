# A transaction's first statement waits for a row lock, which leaves the place where it began empty. Another session ends it after its PREPARE TRANSACTION.
# Right: a cut between the two phases moves back, and the stretch is consistent. With CONTROL=1 the replay is whole.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE TABLE marker ()'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
from _wait import waits
b.execute("TABLE meter")
for ending in "COMMIT", "COMMIT", "PREPARE TRANSACTION 'order'":
    b.execute("BEGIN"); b.execute("UPDATE meter SET units = units + 1 WHERE id = 1")
    a.execute("BEGIN")
    waiter = threading.Thread(target=a.execute, args=["UPDATE meter SET units = units * 2 WHERE id = 1"])
    waiter.start(); waits(a, "Lock"); b.execute("COMMIT"); waiter.join()
    a.execute(ending)
b.execute("TABLE marker")
b.execute("COMMIT PREPARED 'order'")
assert b.execute("SELECT units FROM meter WHERE id = 1").fetchone() == (22,)
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent $(when "--from $cut" '')
