# `cancel` meets a replay that still plans, since its planner is paused, and then one that restores, since a lock holds up CREATE DATABASE.
# Right: it ends each command, and the next replay is `consistent`. Promise R14.
# Cluster: cold
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture -c 'INSERT INTO t VALUES (1)'
planner=$(node planner-1 pid)
before_finish() { kill -CONT "$planner"; jobs -pr | xargs -r kill; }
begin() {
  timeout 200 "$REPRISE" replay c >"$W/run.log" 2>&1 &
  replay=$!
}
cancel() {
  r cancel >"$W/cancel.log" 2>&1 || fail "cancel, while it $1: $(tail -1 "$W/cancel.log"). The replay: $(tail -1 "$W/run.log")"
  wait $replay
  [ $? = 4 ] || fail "the replay was not cancelled while it $1: $(tail -1 "$W/run.log")"
}

kill -STOP "$planner"
begin
await is_called "$planner"
cancel plans
kill -CONT "$planner"

r plan c >"$W/plan.log" 2>&1 || fail "plan: $(tail -1 "$W/plan.log")"
q "$SERVER" -c 'BEGIN' -c 'LOCK pg_database IN SHARE MODE' -c 'SELECT pg_sleep(300)' >/dev/null 2>&1 &
await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"
begin
# Autovacuum may wait for that lock too.
await finds "$SERVER" "pg_stat_activity WHERE backend_type = 'client backend' AND wait_event = 'relation'"
cancel restores
q "$SERVER" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null

! r cancel >"$W/cancel.log" 2>&1 || fail "with no replay: $(tail -1 "$W/cancel.log")"
expect consistent
