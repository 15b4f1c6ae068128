# Right: `capture purge` removes a capture's runs, reports and copies on present and former test servers, spares another capture's, and says what it could not reach.
. "$CASES_LIB"
LP=$((PORT + 92)) LATER=${SERVER/$TP/$((PORT + 92))}
after_finish() { pg "$NEW/pg_ctl" -s -D "$W/later" -m immediate stop; }
# holders URL: its databases that have the value.
holders() {
  for name in $(q "$1" -c "SELECT datname FROM pg_database WHERE datname ~ 'reprise|kept'"); do
    ! finds "${1%/*}/$name" "t WHERE v = 'sesame'" || echo "$name"
  done
}
stored() { du -sk "$W"/cluster/nodes/recorder-* | awk '{ sum += $1 } END { print sum }'; }
purge() { r capture purge "${@:2}" --json >"$W/purge.json" 2>"$W/purge.log"; [ $? = "$1" ] || fail "purge ${*:2}: $(cat "$W/purge.json")"; }
servers
pg "$NEW/initdb" -A trust -N -E UTF8 --locale=C -D "$W/later" >/dev/null
start_server "$NEW" later "$LP"
setup -c 'CREATE TABLE t (k int PRIMARY KEY, v text)' -c "INSERT INTO t VALUES (1, 'sesame')"
setup -c 'CREATE TABLE noise AS SELECT gen_random_uuid() FROM generate_series(1, 200000)'
setup -c 'CREATE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1'
first_up --production "$DIRECT" --test "$SERVER"
start
q "$GW" -c "SELECT label(v) FROM t WHERE v = 'sesame'" >/dev/null
purge 2 c
stop
change -c 'CREATE OR REPLACE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1 || 1'
expect regressions
r runs delete "$(jq -r .run "$W/run.json")" >/dev/null
r up --test "$LATER" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
expect consistent --label of-c

setup -c "UPDATE t SET v = 'plain'" -c 'DROP TABLE noise'
r capture start c2 >/dev/null 2>&1 && q "$GW" -c 'SELECT * FROM t' >/dev/null && r capture stop c2 >/dev/null 2>&1 || fail "set-up: the second capture"
r restore c >/dev/null 2>&1 && q "$LATER" -c "ALTER DATABASE $(q "$TGW" -c 'SELECT current_database()') RENAME TO kept" || fail "set-up: the user's copy"
r replay c2 --speed max --label of-c2 >/dev/null 2>&1 && r compare of-c of-c2 >"$W/compare.log" 2>&1 || fail "set-up: the second run: $(tail -1 "$W/compare.log")"
[ -n "$(holders "$SERVER")" ] && grep -rq sesame "$W/cluster/reports" && [ "$(stored)" -gt 9000 ] || fail "set-up: there is nothing to purge"

purge 0 --older-than 1d
jq -e '.captures == []' "$W/purge.json" >/dev/null || fail "a young capture has expired"
pg "$NEW/pg_ctl" -s -D "$W/test" -m fast stop
purge 4 c
jq -e --arg port "$TP" '.left | length == 2 and any(contains($port)) and any(contains("/kept"))' "$W/purge.json" >/dev/null || fail "it does not list what is left: $(cat "$W/purge.json")"
[ "$(holders "$LATER")" = kept ] || fail "the test server has $(holders "$LATER")"
start_server "$NEW" test "$TP"
q "$LATER" -c 'DROP DATABASE kept'
purge 0 c
[ -z "$(holders "$SERVER")" ] || fail "the former test server has $(holders "$SERVER")"
! grep -rl sesame "$W/cluster" && [ -z "$(find "$W/cluster/reports" -name 'against-*')" ] || fail "a file has the value"
eventually eval '[ "$(stored)" -lt 3000 ]' || fail "the recorders keep $(stored) KiB"
purge 2 c

[ "$(r runs --json | jq -r '.[].label')" = of-c2 ] && finds "$TGW" t && ls "$W"/cluster/reports/*/report.html >/dev/null || fail "the other capture has lost something"
purge 0 --older-than 1ms
[ "$(r capture list --json)$(r runs --json)" = '[][]' ] && ! finds "$LATER" "pg_database WHERE datname ~ 'reprise'" || fail "an expired capture is not purged"
