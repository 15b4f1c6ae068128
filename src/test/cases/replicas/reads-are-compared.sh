# Two replicas serve reads of hot rows beside pgbench's writes. An unchanged server is consistent, and a function that only they call is not.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_replicas.sh"
servers "$LOGICAL"
pgbench -iq -s 2 "$DIRECT" 2>/dev/null
setup -c "CREATE FUNCTION fee(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n / 10'"
standby 1; standby 2
with_replicas 1 2
[ "$(r status --json | jq -r '.replicas | join(" ")')" = "$R1 $R2" ] && [ "$R1" != "$R2" ] || fail "status does not list both replicas"
r capture start c --segment 1 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
cat >"$W/reads.sql" <<'SQL'
\set t random(1, 20)
SELECT fee(tbalance), pg_is_in_recovery() FROM pgbench_tellers WHERE tid = :t;
SELECT tbalance FROM pgbench_tellers WHERE tid = :t;
SQL
pgbench -n -c 2 -t 600 "$GW" >"$W/writes.log" 2>&1 &
pgbench -n -c 2 -t 600 -f "$W/reads.sql" "$R1" >"$W/reads1.log" 2>&1 &
pgbench -n -c 2 -t 600 -f "$W/reads.sql" -M prepared "$R2" >"$W/reads2.log" 2>&1 || fail "reads: $(tail -1 "$W/reads2.log")"
wait
stop
r capture show c --json | jq -e '.requests >= 4800 + 7200' >/dev/null || fail "the capture lacks requests"
expect consistent
undecidable_at_most 0
change -c "CREATE OR REPLACE FUNCTION fee(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n / 10 + 100000'"
expect regressions
jq -e '.mismatches >= 2300' "$W/run.json" >/dev/null || fail "only $(jq .mismatches "$W/run.json") of 2,400 wrong reads are mismatches"
