# The superuser's table has an index on a plain user's function, which she replaces during `capture start`. The new body only logs who runs it.
# Right: no user's code runs with the rights of production's URL, or the start is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
raced_reads postgres
setup -c 'DROP STATISTICS lib.doubled; CREATE INDEX ON shop.u (lib.twice(id))'
trigger setup -c 'ALTER TABLE shop.u OWNER TO postgres; ALTER SCHEMA shop OWNER TO postgres'
body='CREATE OR REPLACE FUNCTION lib.twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS'
printf '%s\n' "$body 'SELECT n * lib.code(2)'" "$body 'SELECT n * 2'" >"$W/race"; : >"$W/production.log"
r capture start c >"$W/start.log" 2>&1
case $? in 0) grep -qa 'LOG:  marker of' "$W/production.log" || fail "set-up: the race was not won" ;; 3) ;; *) fail "set-up: $(tail -1 "$W/start.log")" ;; esac
! grep -qa 'LOG:  marker of postgres' "$W/production.log" || fail "clerk's function ran as postgres on production"
