# A plain user, who may read every table, makes statistics between a stop's check of the catalog and its query. Production's URL has only pg_read_all_data.
# Right: the function in them never has the URL's rights, with which it could read pg_authid. `check` and the start refuse alike, until the URL has the role that they name.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
keeper='CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data'; setup -c "$keeper"; q "$SERVER" -c "$keeper"
raced_reads keeper
for command in 'capture start c' check; do
  # shellcheck disable=SC2086 # Its words are the arguments.
  r $command >"$W/refused.log" 2>&1
  [ $? = 3 ] || fail "$command was not refused"
  grep -q 'right to read pg_.*pg_stat_scan_tables.*--trust owners' "$W/refused.log" || fail "$command: $(cat "$W/refused.log")"
done
r check --trust owners >"$W/check.log" 2>&1 || fail "check --trust owners: $(cat "$W/check.log")"
r check --trust all >"$W/check.log" 2>&1
[ $? = 2 ] || fail "check took another word: $(cat "$W/check.log")"
setup -c 'GRANT pg_stat_scan_tables TO keeper; GRANT USAGE ON SCHEMA lib TO PUBLIC'
r check >"$W/check.log" 2>&1 || fail "check: $(cat "$W/check.log")"
start
runner=pg_stat_scan_tables
race "${STATISTICS[@]}" capture stop c

# A stop that has lost the role leaves the tables unread.
r capture start d >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
setup -c 'REVOKE pg_stat_scan_tables FROM keeper'
printf '%s\n' "${STATISTICS[@]}" >"$W/race"
r capture stop d >"$W/stop.log" 2>&1 || fail "capture stop: $(tail -1 "$W/stop.log")"
! grep -a 'marker of keeper' "$W/production.log" || fail "clerk's function ran as keeper"
grep -q 'might have shown it could not be read' "$W/stop.log" || fail "the stop names no unread table: $(cat "$W/stop.log")"
