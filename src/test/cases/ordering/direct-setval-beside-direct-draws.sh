# A job that bypasses the gateways sets a sequence back by 10, and draws just 10 values amid a load. Right: no mismatch. Promise: B3.
# Cause: objects/FalseRuns counts only recorded draws, so nothing contradicts a run from 11 to 20.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE staging (id serial PRIMARY KEY, n int)' -c "SELECT setval('staging_id_seq', 10)"
clients <<'PY'
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True)
start()
if TRIGGER: direct.execute("SELECT setval('staging_id_seq', 1, false)")
load = behind(a, 'INSERT INTO staging (n) SELECT n FROM generate_series(1, 10) AS n WHERE pg_sleep(CASE n WHEN 2 THEN 4 ELSE 0 END) IS NOT NULL')
direct.execute("SELECT nextval('staging_id_seq') FROM generate_series(1, 10)")
load.join()
run(a, 'SELECT * FROM staging ORDER BY id')
PY
no_false_alarm 1
