# Right: a stretch that begins behind a migration is `consistent`, whatever becomes of the statements that were prepared before it.
# Takes: plain use: a driver's or a client's prepared statements, and columns that are added and dropped.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE t (id int PRIMARY KEY, a int, b int); INSERT INTO t VALUES (0)' -c 'CREATE TABLE mark (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
def stale(mark, prepare, migration, use, error=()):
    client = psycopg.connect(sys.argv[1], autocommit=True)
    prepare(client)
    b.execute(migration)
    b.execute(f"INSERT INTO mark VALUES ({mark})")
    try:
        use(client)
        assert not error
    except error:
        pass
    client.close()

def driver(it): it.execute("SELECT * FROM t WHERE id = 0", prepare=True)
def runs(sql): return lambda it: it.execute(sql)
stale(1, driver, "ALTER TABLE t ADD note text", driver, psycopg.errors.FeatureNotSupported)
stale(2, runs("PREPARE one AS SELECT a FROM t"), "ALTER TABLE t DROP a", runs("EXECUTE one"), psycopg.errors.UndefinedColumn)
stale(3, runs("PREPARE one AS SELECT b FROM t"), "ALTER TABLE t DROP b", runs("DEALLOCATE one"))
PY
stop
marks=$(r capture export c | jq -rs 'to_entries[] | select(.value | .kind == "write" and any(.objects[]; test("^mark"))) | .key + 1')
[ "$(wc -w <<<"$marks")" = 3 ] || fail "set-up: the marks are at $marks"
for mark in $marks; do expect consistent --from "$mark"; done
