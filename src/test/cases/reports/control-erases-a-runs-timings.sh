# The control decides a request that was in doubt. The run then has no timings at all: its report shows no statement's speed, and `compare`
# says "no statement ran in both". Right: the run keeps its latencies. Promises: P9, and replay.md, which loses no statement's latency.
# Cause: Control.judgeRequests saves the revised findings with RunLog.startOver, which also saves Timings.none().
. "$CASES_LIB"
CP=$((PORT + 92))
before_start() { pg "$OLD/initdb" -A trust -N -E UTF8 --locale=C -D "$W/control" >/dev/null; }
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/control" -m immediate stop; }
servers; start_server "$OLD" control "$CP"
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW m AS SELECT id FROM t' -c "CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 10'"
cluster
trigger r up --control "postgresql://postgres@127.0.0.1:$CP/postgres" >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
{ repeat 100 'SELECT * FROM t WHERE id = @'; echo 'SELECT price(id) FROM m;'; } >"$W/load.sql"
capture -f "$W/load.sql"
expect 'consistent|inconclusive'; before=$(jq -r .run "$W/run.json")
change -c "CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT \$1 * 11'"
expect 'regressions|inconclusive'; after=$(jq -r .run "$W/run.json"); jq -r .reason "$W/run.json"
timed=$(jq '.speed.statements | length' "$W/cluster/reports/$after/report.json")
[ "$timed" -gt 0 ] || fail "the report has no statement's speed, and compare says: $(r compare "$before" "$after" | head -1)"
