# A plain user with CREATE in any schema, who puts a table in her sequence's place once pg_stat_activity shows the dump. The function in its statistics only logs who runs it.
# Right: no user's code runs with the rights of production's URL.
. "$CASES_LIB"
export PGCLIENTENCODING=UTF8 PYTHONUTF8=1
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
name=zähler; [ -z "${CONTROL:-}" ] || name=zaehler
setup -c "CREATE SCHEMA clerk AUTHORIZATION clerk; SET ROLE clerk; CREATE SEQUENCE $name" \
  -c "CREATE FUNCTION code(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN RAISE LOG 'marker of %', current_user; RETURN n; END \$\$"
cluster
sessions "${DIRECT/postgres@/clerk@}" <<PY &
deadline = time.monotonic() + 120
while not a.execute("SELECT FROM pg_stat_activity WHERE application_name LIKE 'reprise % dump'").rowcount:
    assert time.monotonic() < deadline
    time.sleep(0.002)
a.execute("""ALTER SEQUENCE $name RENAME TO was; CREATE TABLE $name AS TABLE was;
  CREATE STATISTICS odd ON (last_value + code(1)) FROM $name""")
PY
clerk=$!
await activity "usename = 'clerk' AND query LIKE '%dump%'"
r capture start c --wait 10 >"$W/start.log" 2>&1
wait $clerk || fail "set-up: clerk saw no dump: $(tail -1 "$W/start.log")"
! grep -qa 'LOG:  marker of postgres' "$W/production.log" || fail "clerk's function ran as postgres on production"
