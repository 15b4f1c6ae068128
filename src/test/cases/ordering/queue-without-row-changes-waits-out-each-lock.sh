# Cores: 4, exclusive
# Workers take jobs with SKIP LOCKED for 3 s on a server with the default wal_level. In a replay, a worker may delete a job that another took instead.
# Right: no slower than a few times the capture.
. "$CASES_LIB"
options='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
plain() { options=; }
trigger plain
servers "$options"
setup -c 'CREATE TABLE task (id serial PRIMARY KEY); INSERT INTO task SELECT FROM generate_series(1, 5000)'
cluster
start
cat >"$W/work.sql" <<'S'
BEGIN;
SELECT id AS mine FROM task ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED \gset
\sleep 100 ms
DELETE FROM task WHERE id = :mine;
COMMIT;
S
"$P15/pgbench" -n -c 10 -j 2 -T 3 -M prepared -f "$W/work.sql" "$GW" >/dev/null 2>&1
stop
timeout -s INT 35 "$REPRISE" replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.final_state != "unknown" and .seconds < 12' "$W/run.json" >/dev/null || fail "a capture of 3 s: after $(jq .seconds "$W/run.json") s, $(grep '^replay:' "$W/run.log" | tail -1)"
