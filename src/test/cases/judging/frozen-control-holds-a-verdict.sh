# The control server stands still as the replay makes its database there.
# Right: after two minutes the run keeps its verdict, and says why it could not be checked.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_standstill.sh"
servers
setup -c "CREATE TABLE doc (body text); INSERT INTO doc VALUES ('cats')"
capture -c 'SELECT to_tsvector(body) FROM doc'
pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/control" >/dev/null; start_server "$OLD" control $((PORT + 92))
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/control" -m immediate stop; }
relay_to $((PORT + 92))
r up --control "$relayed" >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
q "$SERVER" -c "ALTER SYSTEM SET default_text_search_config = 'pg_catalog.simple'" -c 'SELECT pg_reload_conf()' >/dev/null
replay_until_frozen 'CREATE DATABASE'
jq -e '.verdict == "regressions"' "$W/run.json" >/dev/null || fail "the verdict is lost: $(cat "$W/run.json")"
