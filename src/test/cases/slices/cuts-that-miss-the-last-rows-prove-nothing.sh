# A migration fills a column otherwise on the test server, so every later cut has other rows than production had.
# Right: the slices differ, the check of the cuts finds that out, and neither a sliced run nor a stretch blames a request.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
capture < <(
  echo 'ALTER TABLE t ADD unknown bool DEFAULT (1 = NULL);'
  repeat 40 'SELECT unknown FROM t WHERE id = 1'
)
q "$SERVER" -c 'ALTER SYSTEM SET transform_null_equals = on' -c 'SELECT pg_reload_conf()' >/dev/null
expect inconclusive --slices 2
jq -r .reason "$W/run.json" | grep -q "do not lead to production's last rows" || fail "$(jq -r .reason "$W/run.json")"
expect inconclusive --from 30
