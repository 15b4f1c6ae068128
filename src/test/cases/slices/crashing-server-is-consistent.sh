# Right: a change under which the workload crashes the test server again and again is not `consistent`.
# Takes: plain use, with a server bug that depends on a session's history. Here a faulty function is reached only by a generic plan, which a prepared statement gets at its sixth run.
. "$CASES_LIB"
before_start() { echo 'plan_cache_mode = force_custom_plan' >>"$W/production/postgresql.conf"; }
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c "CREATE FUNCTION faulty(int) RETURNS int LANGUAGE internal IMMUTABLE STRICT AS 'textlen'" -c 'CREATE TABLE t (id int PRIMARY KEY)'
{ echo 'PREPARE put(int) AS INSERT INTO t VALUES (CASE WHEN $1 > 0 THEN $1 ELSE faulty(1) END);'; repeat 22 'EXECUTE put(@)'; } >"$W/load.sql"
capture -f "$W/load.sql"
# Without the trigger every run of it crashes, and that is noticed.
mode=force_generic_plan
trigger eval mode=auto
q "$SERVER" -c "ALTER SYSTEM SET plan_cache_mode = $mode" -c 'SELECT pg_reload_conf()' >/dev/null
(SPEED=1 expect 'regressions|inconclusive') >"$W/seen"; right=$?
crashes=$(grep -c 'terminated by signal 11' "$W/test.log")
[ "$crashes" -gt 0 ] || fail "set-up: the test server never crashed: $(cat "$W/run.json")"
jq -c '{verdict, attempts, reason}' "$W/run.json"
[ $right = 0 ] || fail "$(cat "$W/seen"), although the workload crashed the test server $crashes times"
