# A new row fills a hole on production, and goes to the end of the restored table. Updates of all rows fail on it. In a replay they first meet another bad row, or a locked one.
# Right: `consistent`. CONTROL=1 leaves no hole.
# Cause: a restore does not keep the rows' places, and nothing records on which row a statement failed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<SQL
CREATE TABLE stock (id int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO stock VALUES (1, 5), (2, 5);
DELETE FROM stock WHERE id = $(when 1 0);
VACUUM stock;
SQL
clients <<'PY'
def breaks_the_check(sql):
    try: a.execute(sql)
    except psycopg.errors.CheckViolation: return
    assert False, sql
start()
run(a, 'INSERT INTO stock VALUES (3, 0)' if TRIGGER else 'INSERT INTO stock VALUES (3, 5)')
bad = 3 if TRIGGER else 1
breaks_the_check(f'UPDATE stock SET n = CASE id WHEN {bad} THEN -1 ELSE n / (id - 2) END')
run(b, 'BEGIN', 'SELECT FROM stock WHERE id = 2 FOR UPDATE')
breaks_the_check(f'UPDATE stock SET n = CASE id WHEN {bad} THEN -1 ELSE n END')
run(a, 'SELECT count(*) FROM stock')
run(b, 'COMMIT')
PY
expect consistent
