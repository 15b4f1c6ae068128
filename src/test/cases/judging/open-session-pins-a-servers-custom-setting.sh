# Both servers' files give app.rate, which a function reads. Two sessions are open at the start, and one has set it to that same value.
# The test server's value then changes. CONTROL=1 opens both after the start.
# Right: the other session's read is the only mismatch. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
before_start() { echo "app.rate = 5" | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers
setup -c "CREATE FUNCTION rate() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN RETURN current_setting('app.rate'); END \$\$"
clients <<'PY'
if not TRIGGER: start()
run(a, 'SELECT rate()' if TRIGGER else 'SELECT 1')
run(b, 'SET app.rate = 5')
if TRIGGER: start()
run(a, 'SELECT rate()')
run(b, 'SELECT rate(), 2')
PY
expect consistent
echo "app.rate = 6" >>"$W/test/postgresql.conf"; q "$SERVER" -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions
jq -e '.mismatches == 1' "$W/run.json" >/dev/null || { findings; fail "a session lost what it had set"; }
