# A site's reaper ends every ordinary session whose statement has run for some seconds. The capture has only gateway clients.
# Right: the capture still has its row changes, so it can be replayed in slices.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE dock (id int PRIMARY KEY, loads int); INSERT INTO dock SELECT g, 0 FROM generate_series(1, 20) g'
reap() { q "$DIRECT" -c "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE backend_type <> 'walsender' AND usename IS NOT NULL AND state = 'active' AND clock_timestamp() - state_change > '4 s'" >/dev/null; }
cluster; start
for round in 1 2 3 4; do repeat 20 'UPDATE dock SET loads = loads + 1 WHERE id = @ RETURNING loads' | q "$GW" >/dev/null; sleep 2; trigger reap; done
stop
r capture show c --json >"$W/show.json"
jq -e .row_changes "$W/show.json" >/dev/null || fail "no row changes: $(jq -r .row_changes_lost "$W/show.json")"
