# An upgrade, and an accepted MERGE that stores the running clock beside a computed value.
# Right: a mended write that may reach a change gives at best `inconclusive`, even if it is accepted. A new major version is such a change.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
after_finish() { pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null; start_server "$P18" newer $((PORT + 92))
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval, quarter int, due timestamptz); INSERT INTO invoice VALUES (1, '-5 months')"
# Version 15 stores 0, and version 18 stores -2.
values="SET quarter = extract(quarter FROM late), due = clock_timestamp() + '1 day'"
capture -c "$(when "MERGE INTO invoice USING (VALUES (1)) AS given (key) ON id = key WHEN MATCHED THEN UPDATE $values" "UPDATE invoice $values WHERE id = 1")" -c 'SELECT quarter FROM invoice'
[ "$(cat "$W/client.out")" = 0 ] || fail "set-up: $(cat "$W/client.out")"
passes
r up --test "${SERVER/$TP/$((PORT + 92))}" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
any $ACCEPT
[ "$got" != consistent ] || fail "version 18 wrote the quarter -2 for production's 0, and the run is consistent"
