# Right: "A later restore, or `reprise clean`, drops the databases that slices have left" (postgres-slices.md), so replays leave at most two and a template (postgres-restore.md).
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
repeat 800 'INSERT INTO t VALUES (@); SELECT pg_sleep(0.02)' >"$W/load.sql"
capture -f "$W/load.sql"
copies="SELECT datname FROM pg_database WHERE datname ~ '^reprise_s[0-9]+_'"
"$REPRISE" replay c --slices auto >"$W/sliced.log" 2>&1 & sliced=$!
until [ "$(q "$SERVER" -c "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname IN ($copies)")" != 0 ]; do
  kill -0 $sliced 2>/dev/null || fail "set-up: the sliced run ended first: $(tail -1 "$W/sliced.log")"
  sleep 0.1
done
trigger kill -KILL $sliced
wait $sliced; r cancel >/dev/null 2>&1
expect consistent
r restore c >"$W/restore.log" 2>&1 || fail "restore: $(tail -1 "$W/restore.log")"
left=$(q "$SERVER" -c "$copies AND datname NOT IN (SELECT datname FROM pg_stat_activity WHERE datname IS NOT NULL)" | xargs)
[ -z "$left" ] || fail "after a later replay and a restore, these are still there, with no session: $left"
