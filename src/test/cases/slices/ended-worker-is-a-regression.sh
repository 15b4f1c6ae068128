# Right: a fault of the test side makes no false regression.
# Takes: an ordinary fault: someone ends a busy process on the test server, with pg_terminate_backend or kill, and it is a query's parallel worker.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c "CREATE TABLE t AS SELECT g AS id, repeat('x', 100) FROM generate_series(1, 600000) g" -c ANALYZE
capture -c "SELECT count(*) FROM t WHERE CASE WHEN id % 10000 = 0 THEN pg_sleep(0.1) IS NOT NULL END"
end_a_worker() { await finds "$SERVER" "(SELECT pid FROM pg_stat_activity WHERE backend_type = 'parallel worker' AND wait_event = 'PgSleep' LIMIT 1) w WHERE pg_terminate_backend(pid)"; }
trigger end_a_worker &
(expect 'consistent|inconclusive') >"$W/seen" ||
  fail "$(cat "$W/seen") on an unchanged server: $(r mismatches "$(jq -r .run "$W/run.json")" | jq -r '.actual | "\(.sql_state) \(.message)"')"
