# Right: without row changes a salvage "ends at the first gap", and exits 3 only if nothing can be used (guides/capture.md, "Salvaging").
# Takes: plain use with the default wal_level: one CALL that commits, as the capture's very last request. The control's gap is a direct write in that place.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int)' \
  -c 'CREATE PROCEDURE upkeep() LANGUAGE plpgsql AS $$BEGIN INSERT INTO t (n) VALUES (0); COMMIT; INSERT INTO t (n) VALUES (0); END$$'
cluster
r capture start g >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
repeat 100 'INSERT INTO t (n) VALUES (@); SELECT count(*) FROM t' | q "$GW" >/dev/null
url=$DIRECT
trigger eval 'url=$GW'
q "$url" -c 'CALL upkeep()'
r capture stop g >"$W/stop.log" 2>&1
[ $? = 3 ] || fail "set-up: the stop found no gap"
r capture salvage g c >"$W/salvage.log" 2>&1 || fail "capture salvage: $(tail -1 "$W/salvage.log")"
expect consistent
