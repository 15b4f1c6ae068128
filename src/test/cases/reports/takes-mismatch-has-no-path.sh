# Right: every read mismatch is reported with its path of predecessors, and its `again:` command runs.
# Takes: plain use: a real regression in the SKIP LOCKED query of a queue whose workers delete their jobs.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE job (id int PRIMARY KEY); INSERT INTO job SELECT generate_series(1, 100)'
cluster; start
export LOCK='FOR UPDATE'
trigger export LOCK='FOR UPDATE SKIP LOCKED'
sessions "$GW" <<'P' || fail "set-up: the clients failed"
import os
for worker in [a, b] * 5:
    worker.execute('BEGIN')
    job, = worker.execute('SELECT * FROM job ORDER BY id LIMIT 1 ' + os.environ['LOCK']).fetchone()
    worker.execute('DELETE FROM job WHERE id = %s', [job])
    worker.execute('COMMIT')
P
stop
change -c 'ALTER TABLE job ADD note text'
expect regressions
r mismatches "$(jq -r .run "$W/run.json")" | jq -c '{request, path, from_base, command}' | sed -n 5p >"$W/first.json"
jq -e '.from_base or (.path | length > 1)' "$W/first.json" >/dev/null || fail "no path: $(cat "$W/first.json")"
