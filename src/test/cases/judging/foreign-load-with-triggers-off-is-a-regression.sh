# Someone loads a row into the test database during a replay, as `pg_restore --data-only --disable-triggers` does. The verdict is `regressions`.
# Right: `refused` or `inconclusive`. Promise R8. WRITE='ALTER TABLE t ADD note text' shows the same for a schema change.
# Cause: only the statement trigger reprise_guard notices other people, and nothing looks at the schema once the run has begun.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)'
cluster
start
q "$GW" -c 'SELECT * FROM t' >/dev/null
sleep 10
q "$GW" -c 'SELECT * FROM t' >/dev/null
stop
write() {
  until grep -qs '^replay' "$W/run.log"; do sleep 0.2; done
  sleep 3
  q "${SERVER%/*}/$(q "$SERVER" -c "SELECT max(datname) FROM pg_database WHERE datname LIKE 'reprise%'")" \
    -c "${WRITE:-ALTER TABLE t DISABLE TRIGGER ALL; INSERT INTO t VALUES (2, 2); ALTER TABLE t ENABLE TRIGGER ALL}"
}
trigger write &
SPEED=1 expect 'consistent|inconclusive|refused'
