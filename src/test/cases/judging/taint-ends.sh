# Without row changes, random values taint three tables. An update by key, an update of all rows and a TRUNCATE then replace them. Two sessions
# take advisory locks by chance, and free them. An old snapshot, a rolled-back update and an update that found no row still see random values.
# Right: after each taint's end a wrong result is a mismatch, and wrong last rows are a regression. The unchanged server gives no mismatch.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED);
CREATE TABLE crate (id int PRIMARY KEY, n int);
CREATE TABLE pallet (id int PRIMARY KEY, n int);
CREATE TABLE bin (id int PRIMARY KEY, n int);
INSERT INTO parcel VALUES (1, 1), (2, 2), (3, 3);
INSERT INTO crate VALUES (1, 1), (2, 2);
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
CREATE FUNCTION toll(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
SQL
clients <<'PY'
from _wait import until
start()
chance = '(random() * 1e8)::int'
run(a, f'UPDATE parcel SET n = {chance} WHERE id IN (1, 2, 3)', f'UPDATE crate SET n = {chance}', f'INSERT INTO pallet VALUES ({chance}, 1)')
run(b, 'BEGIN ISOLATION LEVEL REPEATABLE READ', 'TABLE bin')
run(a, 'UPDATE parcel SET n = 5 WHERE id = 1', 'UPDATE crate SET n = 5')
run(b, 'SELECT n FROM parcel WHERE id = 1', 'COMMIT')
run(a, 'BEGIN', 'UPDATE parcel SET n = 5 WHERE id = 2', 'ROLLBACK', 'UPDATE parcel SET n = 5 WHERE id = 3 AND false')
run(a, 'SELECT n FROM parcel WHERE id = 2', 'SELECT n FROM parcel WHERE id = 3')
run(a, 'TRUNCATE pallet', 'INSERT INTO pallet VALUES (1, 5)')
run(a, *[f'SELECT fee(n) FROM {table} WHERE id = 1' for table in ('parcel', 'crate', 'pallet')])
run(b, 'BEGIN', f'SELECT pg_advisory_xact_lock({chance})', 'COMMIT')
run(a, 'SELECT fee(1), pg_advisory_xact_lock(1)')
run(b, f'SELECT pg_advisory_lock({chance})')
b.connection.close()
# A session's end is dated by when its gateway hears of it.
until(lambda: b'"sessions: 1"' in subprocess.run([os.environ['REPRISE'], 'status', '--json'], capture_output=True).stdout)
run(a, 'SELECT fee(1), pg_advisory_xact_lock(1)', 'UPDATE crate SET n = toll(n) WHERE id = 2')
PY
change -c "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
jq -e '.mismatches == 5' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") of the 5 wrong results are mismatches"
change -c "CREATE OR REPLACE FUNCTION toll(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
no_false_alarm 3
