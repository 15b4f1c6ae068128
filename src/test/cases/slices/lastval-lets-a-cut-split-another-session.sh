# Right: no cut lies behind a session's cursor WITH HOLD, so a sliced replay of an unchanged server has no mismatch.
# Takes: plain use with --slices or --from: one session asks for lastval() in the transaction that drew it, as PDO's lastInsertId does, while another has a held cursor or anything else that pins a cut.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE item (id int PRIMARY KEY, seen int DEFAULT 0); INSERT INTO item SELECT generate_series(1, 100); CREATE TABLE job (id serial PRIMARY KEY)'
clients <<'PY'
work = lambda: run(a, *[f'UPDATE item SET seen = seen + 1 WHERE id = {id}' for id in range(1, 21)])
start()
run(a, 'SELECT 1', 'DECLARE walk CURSOR WITH HOLD FOR SELECT id FROM item ORDER BY id')
work()
run(b, 'BEGIN', 'INSERT INTO job DEFAULT VALUES', 'SELECT lastval()' if TRIGGER else 'SELECT 1', 'COMMIT')
work()
run(a, 'FETCH 5 FROM walk', 'CLOSE walk')
a.connection.close()
time.sleep(1)
run(b, 'UPDATE item SET seen = 0 WHERE id = 100')
PY
expect 'consistent|inconclusive' --slices 2
