# Sessions each update a row of their own, and draw its version from a sequence or call code that writes. No statement waits. A changed function then
# gives a wrong result for each table. `parcel` is updated by a unique column, `crate` by two different ones, and `pallet` by one with no index.
# The control updates by the primary key.
# Right: `consistent` unchanged, and `regressions` with the change. Cause: a commit to any row of a table put such an update in doubt.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE SEQUENCE edition;
CREATE TABLE parcel (id int PRIMARY KEY, code int UNIQUE, n int, edition bigint);
INSERT INTO parcel SELECT i, i, 0, 0 FROM generate_series(0, 9) i;
CREATE TABLE crate (LIKE parcel INCLUDING ALL);
INSERT INTO crate TABLE parcel;
CREATE TABLE pallet (id int PRIMARY KEY, code text, n int);
INSERT INTO pallet SELECT id, code, n FROM parcel;
CREATE TABLE moves (n int);
CREATE FUNCTION moved(int) RETURNS int LANGUAGE sql AS 'INSERT INTO moves VALUES ($1 + 1) RETURNING n';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
SQL
clients <<'PY'
def work(i):
    key = 'code' if TRIGGER else 'id'
    session = login('postgres')
    draw = "n = n + 1, edition = nextval('edition')"
    for table, values, column in ('parcel', draw, key), ('crate', draw, key if i % 2 else 'id'), ('pallet', 'n = moved(n)', key):
        run(session, *[f"UPDATE {table} SET {values} WHERE {column} = '{i}'"] * 100, f'SELECT fee(n) FROM {table} WHERE id = {i}')
start()
threads = [threading.Thread(target=work, args=[i]) for i in range(6)]
for it in threads: it.start()
for it in threads: it.join()
PY
change -c "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
jq -e '.mismatches == 18' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") of the 18 wrong results are mismatches"
expect consistent
