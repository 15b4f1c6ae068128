# Production's URL may only read, so the start needs --trust owners. A job and a client update one table, and the WAL cannot be read.
# With CONTROL=1 the URL can confine its queries instead. Right: the job's row makes a gap. Promises B5, C1.
. "$CASES_LIB"
roles='CREATE ROLE clerk LOGIN; CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data'
servers; q "$SERVER" -c "$roles"
setup -c "$roles" -c 'CREATE TABLE wages (n int); CREATE TABLE notes (id int PRIMARY KEY, v int); INSERT INTO notes VALUES (1, 0), (2, 0); ALTER TABLE notes OWNER TO clerk'
[ -z "${CONTROL:-}" ] || setup -c 'GRANT pg_stat_scan_tables TO keeper'
cluster "${DIRECT/postgres@/keeper@}"; GW=${GW/keeper@/clerk@}
r capture start c --trust owners >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
q "$GW" -c 'SELECT v FROM notes' >/dev/null
q "$GW" -c 'UPDATE notes SET v = 2 WHERE id = 2'; setup -c 'UPDATE notes SET v = 1 WHERE id = 1'
q "$GW" -c 'SELECT v FROM notes' >/dev/null
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log"
jq -e '.gaps | length > 0' "$W/stop.json" >/dev/null || fail "no gap: $(jq -c '[.state, [.uncertainties[]?.detail]]' "$W/stop.json")"
