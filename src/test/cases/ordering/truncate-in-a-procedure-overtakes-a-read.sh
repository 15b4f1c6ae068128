# Right: `consistent`. A session reads a table, and only afterwards another calls a procedure that truncates and reloads it. No replayed statement waits for a lock.
# Takes: plain use: TRUNCATE or LOCK TABLE in a function, procedure or DO block, after a read of that table.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<SQL
CREATE TABLE daily_total (depot int PRIMARY KEY, parcels int);
INSERT INTO daily_total VALUES (1, 10);
CREATE PROCEDURE reload() LANGUAGE plpgsql AS 'BEGIN $(when TRUNCATE 'DELETE FROM') daily_total; INSERT INTO daily_total VALUES (1, 20); END';
SQL
clients <<'PY'
start()
run(a, 'SELECT pg_sleep(2)', 'SELECT sum(parcels) FROM daily_total')
run(b, 'CALL reload()')
PY
expect 'consistent|inconclusive|regressions'
[ "$got" = consistent ] || fail "$got on an unchanged server: $(jq -r .reason "$W/run.json" | cut -c-200)"
