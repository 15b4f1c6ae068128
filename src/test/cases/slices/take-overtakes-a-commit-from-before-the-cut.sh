# Right: a stretch, slice or resumed run of a SKIP LOCKED queue gives no regression on an unchanged server.
# Takes: plain use: workers that take and delete jobs, and a cut (--from, --slices, or any fault of the test side) inside one worker's transaction. `load --workload depot` shows it with `--slices 6`.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 100); CREATE TABLE done (job int, part int, PRIMARY KEY (job, part))'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the clients failed"
def work(worker, parts):
    worker.execute('BEGIN')
    job, = worker.execute('SELECT id FROM job ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED').fetchone()
    worker.execute('INSERT INTO done SELECT %s, generate_series(1, %s::int)', [job, parts])
    worker.execute('DELETE FROM job WHERE id = %s', [job])
    if worker is a:
        for n in range(3): b.execute('SELECT 1') # Requests 6 to 8.
    worker.execute('COMMIT')
work(a, 50000)
for _ in range(10): work(b, 1)
P
stop
stretch=
trigger eval 'stretch="--from 7"'
expect consistent $stretch
