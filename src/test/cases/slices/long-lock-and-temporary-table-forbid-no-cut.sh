# Right: a leader's advisory lock and a temporary table that each commit empties are taken along across a cut. A rival's tries still fail there, and succeed once the leader has gone.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
def tried(): return b.execute("SELECT pg_try_advisory_lock(hashtext('leader'))").fetchone()[0]
a.execute("SELECT pg_advisory_lock(hashtext('leader'))")
a.execute("SELECT pg_advisory_lock(%s, 2)", [1])
b.execute("CREATE TEMP TABLE staged (id int) ON COMMIT DELETE ROWS")
for n in range(400):
    b.execute("BEGIN"); b.execute(f"INSERT INTO staged VALUES ({n})"); b.execute("INSERT INTO t TABLE staged"); b.execute("COMMIT")
    assert n % 40 or not tried()
assert a.execute("SELECT pg_advisory_unlock(%s, 2)", [1]).fetchone()[0]
a.execute("SELECT pg_advisory_unlock(hashtext('leader'))")
assert tried()
PY
stop
expect consistent --slices 3
[ "$(jq .slices "$W/run.json")" = 3 ] || fail "it had $(jq .slices "$W/run.json") slices"
