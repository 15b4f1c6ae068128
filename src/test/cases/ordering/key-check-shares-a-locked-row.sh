# A key check follows an open update to the row's new version, and waits for that one's lock. The update rolls back, and a query locks the old version FOR UPDATE.
# The check then wakes, and PostgreSQL grants it the row too. No replay can hold both locks. First the check ends first, and then the query.
# Right: the run finishes with no mismatch, and only what had to wait is undecidable.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE parent (id int PRIMARY KEY, v int); INSERT INTO parent VALUES (1, 0), (2, 0);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED);
SQL
clients <<'PY'
import signal
start()
updater, other = login('postgres'), login('postgres')
process = b.connection.info.backend_pid
def waits_for_row_2():
    with psycopg.connect(os.environ['DIRECT'], autocommit=True) as server:
        blockers = server.execute('SELECT pg_blocking_pids(%s)', [a.connection.info.backend_pid]).fetchone()[0]
    return other.connection.info.backend_pid in blockers
for child, query_ends_first in (1, False), (2, True):
    run(updater, 'BEGIN', 'UPDATE parent SET v = 1 WHERE id = 1', 'SELECT v FROM parent WHERE id = 1 FOR UPDATE')
    run(other, 'BEGIN', 'UPDATE parent SET v = v + 2 WHERE id = 2')
    run(b, 'BEGIN', f'INSERT INTO child VALUES ({child}, 1)')
    run(a, 'BEGIN')
    check = behind(b, 'SET CONSTRAINTS ALL IMMEDIATE')
    query = behind(a, 'SELECT v FROM parent WHERE id IN (1, 2) ORDER BY id FOR UPDATE')
    _wait.halt(process)
    try:
        run(updater, 'ROLLBACK')
        _wait.until(waits_for_row_2)
        if query_ends_first:
            run(other, 'COMMIT')
            query.join()
    finally: os.kill(process, signal.SIGCONT)
    _wait.until(lambda: not check.is_alive())
    if not query_ends_first: run(other, 'COMMIT')
    query.join()
    run(a, 'UPDATE parent SET v = v + 5 WHERE id = 2', 'SELECT count(*) FROM child')
    run(b, 'SELECT v FROM parent WHERE id = 2')
    run(a, 'COMMIT')
    run(b, 'COMMIT')
    run(a, 'TABLE parent')
PY
expect 'consistent|inconclusive'
findings
jq -e '.mismatches == 0 and .undecidable <= 2 and .final_state == "equal"' "$W/run.json" >/dev/null || fail "the run did not finish, or put too much in doubt"
