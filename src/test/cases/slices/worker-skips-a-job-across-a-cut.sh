# One worker holds a job at a cut, and another skips it afterwards. The slice does not run the first, and must find that job locked all the same.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job VALUES (1), (2), (3); CREATE TABLE marker ()'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
take = "SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
a.execute("BEGIN"); a.execute(take)
b.execute("TABLE marker")
b.execute("BEGIN"); b.execute(take)
assert b.fetchall() == [(2,)]
b.execute("DELETE FROM job WHERE id = 2"); b.execute("COMMIT")
a.execute("DELETE FROM job WHERE id = 1"); a.execute("COMMIT")
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
