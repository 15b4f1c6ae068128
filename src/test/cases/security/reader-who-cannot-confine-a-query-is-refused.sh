# Production's URL may read everything, and has no role that could run its queries. A table's owner may not read another table.
# Right: the start is refused, until the URL has pg_stat_scan_tables or --trust names the risk. The stop then reads every table too.
. "$CASES_LIB"
roles='CREATE ROLE clerk LOGIN; CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data'
servers; q "$SERVER" -c "$roles"
setup -c "$roles" -c 'CREATE TABLE wages (n int); CREATE TABLE notes (id serial); ALTER TABLE notes OWNER TO clerk' \
  -c "CREATE SCHEMA lib AUTHORIZATION clerk; CREATE TYPE lib.state AS ENUM ('new'); ALTER TABLE notes ADD state lib.state" \
  -c "CREATE INDEX ON notes (id) WHERE state = 'new'"
cluster "${DIRECT/postgres@/keeper@}"; GW=${GW/keeper@/clerk@}
r capture start c >"$W/start.log" 2>&1
[ $? = 3 ] || fail "the start was not refused: $(tail -1 "$W/start.log")"
grep -q 'right to read.*wages.*pg_stat_scan_tables.*--trust owners' "$W/start.log" || fail "$(tail -1 "$W/start.log")"
record() {
  r capture start "$@" >"$W/start.log" 2>&1 || fail "$*: $(tail -1 "$W/start.log")"
  q "$GW" -c 'INSERT INTO notes DEFAULT VALUES'
  r capture stop "$1" >"$W/stop.log" 2>&1 || fail "$*: $(tail -1 "$W/stop.log")"
  r replay "$1" --json >"$W/run.json" 2>"$W/replay.log"
  jq -e '.verdict == "consistent" and .final_state == "equal"' "$W/run.json" >/dev/null || fail "$*: $(jq -c '[.verdict, .final_state, .reason]' "$W/run.json")"
}
record trusted --trust owners
setup -c 'GRANT pg_stat_scan_tables TO keeper'
record c
