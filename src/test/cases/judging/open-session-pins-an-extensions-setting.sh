# A function reads a setting of pg_trgm, which a session has loaded before the start. The test server then gets another value.
# CONTROL=1 starts first. Right: `regressions`. Promise B2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c "CREATE EXTENSION pg_trgm; CREATE TABLE t (name text); INSERT INTO t VALUES ('word')" \
  -c "CREATE FUNCTION threshold() RETURNS text LANGUAGE sql AS \$\$ SELECT current_setting('pg_trgm.similarity_threshold') \$\$"
clients <<'PY'
if not TRIGGER: start()
run(a, "SELECT similarity('a', 'b')")
if TRIGGER: start()
run(a, "SELECT count(*) FROM t WHERE name % 'words'")
PY
expect consistent
echo "pg_trgm.similarity_threshold = 0.9" >>"$W/test/postgresql.conf"; q "$SERVER" -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions
