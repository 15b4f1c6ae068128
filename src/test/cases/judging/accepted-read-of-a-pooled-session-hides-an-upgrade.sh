# Right: an accepted read whose result an upgrade alters is not `consistent`, whatever else its session is in doubt for.
# Takes: plain use: a pool's session with a temporary table from before the start.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
after_finish() { pg "$P18/pg_ctl" -s -D "$W/newer" -m immediate stop; }
pg "$P18/initdb" -A trust -N -E UTF8 --locale=C -D "$W/newer" >/dev/null; start_server "$P18" newer $((PORT + 92))
setup -c "CREATE TABLE invoice (id int PRIMARY KEY, late interval); INSERT INTO invoice VALUES (1, '-5 months')"
cluster
{ trigger echo 'CREATE TEMP TABLE scratch (n int);'
  echo "\\! $REPRISE capture start c >$W/start.log 2>&1"
  # The quarter is 0 on version 15, and -2 on version 18.
  echo 'SELECT extract(quarter FROM late), clock_timestamp() FROM invoice WHERE id = 1;'; } | q "$GW" >/dev/null
stop
passes
r up --test "${SERVER/$TP/$((PORT + 92))}" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
any $ACCEPT
[ "$got" != consistent ] || fail "consistent on 18, where the read returns -2 for 0"
