# Right: a template gives the database that a new restore would. So once the server's fault is put right, a replay is consistent.
# Takes: an ordinary fault: a refresh that fails once, here for want of room for temporary files.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE sale AS SELECT id, md5(id::text) AS who FROM generate_series(1, 200000) AS id' \
  -c 'CREATE MATERIALIZED VIEW buyers AS SELECT count(DISTINCT who) FROM sale'
capture -c 'TABLE buyers'
limit() { q "$SERVER" -c "ALTER SYSTEM SET temp_file_limit = $1" -c 'SELECT pg_reload_conf()' >/dev/null; await finds "$SERVER" "pg_settings WHERE name = 'temp_file_limit' AND setting = '$1'"; }
trigger limit 100
r restore c >"$W/restore.log" 2>&1
limit -1
r replay c --speed max --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent"' "$W/run.json" >/dev/null || fail "on a sound server: $(jq -r '"\(.verdict): \(.reason // .error)"' "$W/run.json" | cut -c1-200)"
