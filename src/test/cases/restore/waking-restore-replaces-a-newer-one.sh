# A `restore` stands still, as after Ctrl-Z, and loses its reservation. Another `restore` finishes, and its database is changed by hand.
# The first wakes and exits 0. The cluster then has no test database: `--no-restore` is refused, and `clean` drops both.
# Right: the woken one fails, or one of the two is the test database. Promise: docs/reference/postgres-restore.md, "a cluster's newest restore is
# the test database", which nothing drops.
# Cause: `restore` never checks its reservation again, and Restored.markComplete marks the newest as replaced, even if it is later than its own.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t AS SELECT generate_series(1, 1000) AS id'
capture -c 'SELECT count(*) FROM t'
before_finish() { kill -CONT "$first"; }
"$REPRISE" restore c >"$W/first.log" 2>&1 &
first=$!
for _ in $(seq 2000); do
  [ -z "$(q "$SERVER" -c "SELECT 1 FROM pg_database WHERE datname ~ '^reprise_c_' AND datallowconn")" ] || break
  sleep 0.02
done
if [ -z "${CONTROL:-}" ]; then kill -STOP "$first"; else wait "$first"; fi
change -c 'CREATE INDEX by_hand ON t (id)'
changed=$(q "$TGW" -c 'SELECT current_database()')
kill -CONT "$first" 2>/dev/null && wait "$first"
r clean >"$W/clean.log" 2>&1
[ -n "$(q "$SERVER" -c "SELECT 1 FROM pg_database WHERE datname ~ '^reprise_c_'")" ] ||
  fail "clean has dropped every restore, also the newest, $changed. The woken restore said: $(tail -1 "$W/first.log")"
expect consistent
