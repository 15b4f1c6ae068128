# Right: `consistent`. A query's STABLE function waits for a migration's table lock, and answers after its commit. No replayed statement waits for a lock.
# Takes: plain use: ALTER TABLE during a capture, beside a read of that table through a STABLE PL/pgSQL function.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE rate (id int PRIMARY KEY, cents int);
INSERT INTO rate VALUES (1, 10);
CREATE FUNCTION price(zone int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT cents FROM rate WHERE id = zone); END';
SQL
clients <<'PY'
start()
run(a, 'BEGIN', 'ALTER TABLE rate ADD note text')
reader = behind(b, 'SELECT price(1)' if TRIGGER else 'SELECT cents FROM rate WHERE id = 1')
run(a, 'COMMIT')
reader.join()
PY
expect 'consistent|inconclusive|regressions'
[ "$got" = consistent ] || fail "$got on an unchanged server: $(jq -r .reason "$W/run.json" | cut -c-200)"
