# A job that bypasses the gateways updates an unlogged table and analyses it, in one transaction. A client reads the row and overwrites it. Meanwhile autovacuum
# analyses an empty table, which writes nothing. The capture is complete with no doubt, and its replay on an unchanged server reports a regression.
# Right: a gap or a doubt. Promises B3, X14.
# Cause: source/Bypass took analyses for autovacuum's as long as there were no more of them in the log than autovacuum had counted.
. "$CASES_LIB"
servers '-c autovacuum_naptime=1'
setup -c 'CREATE UNLOGGED TABLE cache (id int PRIMARY KEY, n int); INSERT INTO cache VALUES (1, 0); CREATE TABLE queue (n int) WITH (vacuum_truncate = false)'
cluster
start
q "$GW" -c 'BEGIN; INSERT INTO queue SELECT generate_series(1, 100); DELETE FROM queue; COMMIT'
for _ in $(seq 120); do
  analyses=$(q "$DIRECT" -c "SELECT autoanalyze_count FROM pg_stat_user_tables WHERE relname = 'queue'")
  [ "$analyses" = 0 ] || break
  sleep 0.5
done
[ "$analyses" != 0 ] || fail "set-up: autovacuum analysed nothing"
trigger q "$DIRECT" -c 'UPDATE cache SET n = 1; ANALYZE cache'
q "$GW" -c 'SELECT n FROM cache' -c 'UPDATE cache SET n = 2' >/dev/null
r capture stop c >/dev/null 2>&1 || exit 0
expect 'consistent|inconclusive'
