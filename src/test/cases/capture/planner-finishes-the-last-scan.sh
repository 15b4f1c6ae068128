# Class: WRONG-ANSWER
# Right: the stop of a large database leaves its scan to a planner, which reads under the stop's snapshot and then lets production go.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB -c autovacuum=off'
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2); CREATE TABLE empty (id int PRIMARY KEY)'
setup -c "UPDATE pg_class SET relpages = 40000 WHERE relname = 'empty'"
cluster
start
q "$GW" -c 'UPDATE t SET n = 3 WHERE id = 1' -c 'TABLE empty' -c 'INSERT INTO t VALUES (3, 3)' -c 'TABLE empty'

coproc locker { PGAPPNAME=locker q "$DIRECT"; }
echo 'BEGIN; LOCK t;' >&"${locker[1]}"
await activity "application_name = 'locker' AND query ^@ 'LOCK' AND state = 'idle in transaction'"
stop
grep -q 'planner-1 goes on digesting' "$W/stop.log" || fail "no planner has the scan: $(head -3 "$W/stop.log")"
echo 'UPDATE t SET n = 4; COMMIT; \q' >&"${locker[1]}"
expect consistent
[ "$(jq -r .final_state "$W/run.json")" = equal ] || fail "the final state is $(jq -r .final_state "$W/run.json")"
expect consistent --slices 2
[ "$(jq -r .final_state "$W/run.json")" = equal ] || fail "in slices, the final state is $(jq -r .final_state "$W/run.json")"
is_free() { ! activity "application_name ^@ 'reprise '"; }
eventually is_free || fail "production still has sessions of the capture"
change -c "CREATE FUNCTION more() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = NEW.n + 1; RETURN NEW; END'" \
  -c 'CREATE TRIGGER more BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION more()'
expect regressions
