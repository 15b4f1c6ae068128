# Behind a pooler, one client asks for DateStyle ISO at its login, as pgjdbc does, and another sets it before the start. That leaves the order of
# day and month to the server. A third has chosen an order. The test server's order then changes. CONTROL=1 has no pooler, and starts first.
# Right: the first two clients' reads are the only mismatches. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY, d date); INSERT INTO t VALUES (1, '2020-01-02')"
pooler
cluster "$(when "$POOLER" "$DIRECT")"
clients <<'PY'
if not TRIGGER: start()
run(a, "SET DateStyle = 'ISO'")
run(b, "SET DateStyle = 'ISO, MDY'")
if TRIGGER: start()
read = "SELECT count(*) FROM t WHERE d = '01/02/2020'"
run(a, read)
run(b, read)
subprocess.run(['psql', '-Xq', sys.argv[1], '-c', read], env=os.environ | {'PGDATESTYLE': 'ISO'}, check=True, stdout=subprocess.DEVNULL)
PY
expect consistent
q "$SERVER" -c "ALTER SYSTEM SET DateStyle = 'ISO, DMY'" -c 'SELECT pg_reload_conf()' >/dev/null
expect regressions
jq -e '.mismatches == 2' "$W/run.json" >/dev/null || { findings; fail "other reads differ than those that leave the order to the server"; }
