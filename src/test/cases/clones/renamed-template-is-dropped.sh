# A database that the user has renamed is kept for good.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
keep() {
  q "$SERVER" -v ON_ERROR_STOP=1 -c "ALTER DATABASE $1 RENAME TO $2" -c "ALTER DATABASE $2 RESET ALL" || fail "set-up: no rename"
  [ -z "${CONTROL:-}" ] || q "$SERVER" -c "COMMENT ON DATABASE $2 IS NULL"
  q "${SERVER%/*}/$2" -v ON_ERROR_STOP=1 -c "CREATE TABLE own_work AS SELECT 'a week of it'" || fail "set-up: no write"
}
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
adopt
keep app kept_clone
r capture delete c >/dev/null 2>&1
start; work; stop
r restore c >"$W/restore.log" 2>&1 || fail "set-up: $(tail -1 "$W/restore.log")"
keep "$(q "$SERVER" -c "SELECT datname FROM pg_database WHERE datname ^@ 'template_reprise'")" kept_template
r clean >"$W/clean.log" 2>&1
gone=$(q "$SERVER" -c "SELECT string_agg(name, ' and ') FROM unnest('{kept_clone, kept_template}'::text[]) AS name WHERE name NOT IN (SELECT datname FROM pg_database)")
[ -z "$gone" ] || fail "clean dropped the renamed $gone, with the user's own work"
