# Six sessions each update a row of their own, by a unique column, and draw its version from a sequence. No statement waits. A changed function then
# gives six wrong results, and the run is `inconclusive`. The control updates by the primary key.
# Right: `regressions`. Promises B2 and B9.
# Cause: Footprint.recomputed holds the whole table unless the primary key names the row, so a commit to any row gives the doubt RECOMPUTED and a taint.
. "$CASES_LIB"; . "$(dirname "$0")/_shared.sh"
servers
setup <<'SQL'
CREATE SEQUENCE edition;
CREATE TABLE parcel (id int PRIMARY KEY, code int UNIQUE, n int, edition bigint);
INSERT INTO parcel SELECT i, i, 0, 0 FROM generate_series(0, 9) i;
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
SQL
clients <<'PY'
def work(i):
    update = f"UPDATE parcel SET n = n + 1, edition = nextval('edition') WHERE {'code' if TRIGGER else 'id'} = {i}"
    run(login('postgres'), *[update] * 100, f'SELECT fee(n) FROM parcel WHERE id = {i}')
start()
threads = [threading.Thread(target=work, args=[i]) for i in range(6)]
for it in threads: it.start()
for it in threads: it.join()
PY
change -c "CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 3'"
expect regressions
