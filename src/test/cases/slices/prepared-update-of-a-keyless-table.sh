# An update of a table with no replica identity is an obstacle to later cuts. Here another session commits it, after its PREPARE TRANSACTION.
# Right: the cut moves back to before it, and the stretch is consistent. With CONTROL=1 its own session commits it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE TABLE tally AS SELECT 1 AS n; CREATE TABLE marker ()'
cluster; start
sessions "$GW" <<PY || fail "set-up: the clients failed"
b.execute("TABLE meter")
a.execute("BEGIN"); a.execute("UPDATE tally SET n = 2"); a.execute("PREPARE TRANSACTION 'order'")
$(when b a).execute("COMMIT PREPARED 'order'")
b.execute("TABLE marker"); b.execute("TABLE tally")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
