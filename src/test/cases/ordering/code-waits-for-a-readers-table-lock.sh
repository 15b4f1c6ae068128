# Right: no replayed statement waits for a lock. A block, a function and dynamic SQL lock a table, and each waits for a transaction that has only read it.
# Takes: plain use: LOCK TABLE, ALTER TABLE or TRUNCATE in code, beside an open reader.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE total (depot int PRIMARY KEY, parcels int);
INSERT INTO total VALUES (1, 10);
CREATE FUNCTION widen() RETURNS void LANGUAGE sql AS 'ALTER TABLE total ALTER parcels SET STATISTICS 200; LOCK total';
CREATE PROCEDURE empty() LANGUAGE plpgsql AS $$BEGIN EXECUTE 'TRUNCATE ' || quote_ident('total'); END$$;
SQL
clients <<'PY'
start()
for locker in ("DO 'BEGIN LOCK total; UPDATE total SET parcels = 20; END'", 'SELECT widen()', 'CALL empty()'):
    run(a, 'BEGIN', 'SELECT sum(parcels) FROM total')
    waiter = behind(b, locker)
    run(a, 'SELECT pg_sleep(0.3)', 'SELECT count(*) FROM total', 'COMMIT')
    waiter.join()
run(a, 'SELECT count(*) FROM total')
PY
expect consistent
