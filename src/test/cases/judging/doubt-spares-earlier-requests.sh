# The user may not read the WAL, so a direct session's transaction is a doubt. Here it really changes rows, and a client's update waits for it.
# Right: a wrong result from before it is a regression in the first run. The unchanged server's mismatches, which it explains, are none.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
role admin
setup -c 'ALTER DATABASE app OWNER TO admin' -c 'SET ROLE admin' -c 'CREATE TABLE parcel (id int PRIMARY KEY, n int)' \
  -c 'INSERT INTO parcel VALUES (1, 1), (2, 2)' -c "CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 2'"
cluster "${DIRECT/postgres@/admin@}"
clients <<'PY'
start()
run(a, 'UPDATE parcel SET n = 5 WHERE id = 1', 'SELECT fee(n) FROM parcel ORDER BY id')
direct = psycopg.connect(os.environ['DIRECT'])
direct.execute('UPDATE parcel SET n = 100 WHERE id = 2')
waiter = behind(b, 'UPDATE parcel SET n = n + 1 RETURNING n')
direct.commit()
waiter.join()
run(a, 'SELECT sum(n) FROM parcel')
PY
change -c "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
jq -e '.reason | test("from request [0-9]+ on, a write past the gateways")' "$W/run.json" >/dev/null || fail "the verdict does not name the doubt"
expect inconclusive
jq -e '.mismatches == 2' "$W/run.json" >/dev/null || fail "set-up: the direct write made no difference"
undecidable_at_most 0
