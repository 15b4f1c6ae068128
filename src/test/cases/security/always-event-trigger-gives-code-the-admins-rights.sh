# A database with such a trigger, as for an audit of DDL, and a plain user who puts a view in her table's place during `capture start`. Its function only logs who runs it.
# Right: no user's code runs with the rights of production's URL, or the start is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
raced_reads postgres
setup -c "CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'; CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()"
trigger setup -c 'ALTER EVENT TRIGGER note ENABLE ALWAYS'
printf '%s\n' "$SWAP" "$SWAP" >"$W/race"; : >"$W/production.log"
r capture start c >"$W/start.log" 2>&1
case $? in 0) grep -qa 'LOG:  marker of' "$W/production.log" || fail "set-up: the race was not won" ;; 3) ;; *) fail "set-up: $(tail -1 "$W/start.log")" ;; esac
! grep -qa 'LOG:  marker of postgres' "$W/production.log" || fail "clerk's function ran as postgres on production"
