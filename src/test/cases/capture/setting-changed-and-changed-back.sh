# A reload changes a setting during a capture, and another puts it back before the stop. Right: a doubt, and no regression.
# A reload of unchanged files, or of a setting that only tunes, leaves no doubt. Promise: B3.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY, b bytea); INSERT INTO t VALUES (1, 'abc')"
cluster
configure() { setup -c "$1"; reload; }
for harmless in 'SELECT' "ALTER SYSTEM SET work_mem = '9MB'"; do
  start
  configure "$harmless"
  stop
  r capture show c --json | jq -e '.doubt == null' >/dev/null || fail "a doubt after a reload with $harmless"
  r capture delete c >/dev/null 2>&1 || fail "set-up: capture delete"
done
start
trigger configure 'ALTER SYSTEM SET bytea_output = escape'
q "$GW" -c 'SELECT b FROM t' >/dev/null
configure 'ALTER SYSTEM RESET bytea_output'
stop
expect 'consistent|inconclusive'
