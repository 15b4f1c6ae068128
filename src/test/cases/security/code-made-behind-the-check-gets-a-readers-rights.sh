# A plain user makes statistics between a check of the catalog and a query. Production's URL may read everything, but not act as that user.
# Right: the function in them never has the URL's rights. It runs as a role that may read no rows.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
setup -c 'CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data, pg_monitor'
raced_reads keeper
# That role may not use the function's schema yet, so the function fails where the URL's user would have run it.
printf '%s\n' "${STATISTICS[@]}" >"$W/race"
r capture start closed >"$W/raced.log" 2>&1 && r capture abort closed >/dev/null 2>&1
: >"$W/race"
! grep -a 'marker of keeper' "$W/production.log" || fail "clerk's function ran as keeper"
grep -aq 'permission denied for schema lib' "$W/production.log" || fail "set-up: the race was not won: $(tail -1 "$W/raced.log")"
setup -c 'GRANT USAGE ON SCHEMA lib TO PUBLIC'
runner=pg_stat_scan_tables
for table in shop.u pg_authid; do ! q "$DIRECT" -c "SET ROLE $runner; TABLE $table" >/dev/null 2>&1 || fail "$runner may read $table"; done
race "${STATISTICS[@]}" capture start c
race "${STATISTICS[@]}" capture stop c
