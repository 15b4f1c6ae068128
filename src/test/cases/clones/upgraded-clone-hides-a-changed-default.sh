# A clone with another schema is refused, or its changed default is named and the run is at best inconclusive.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE invite (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), guest int)'
backup; start_without_copy
# The application shows the first eight digits as a short code. Under uuidv7() they are all the same.
{ repeat 5 'INSERT INTO invite (guest) VALUES (@) RETURNING id'; echo 'SELECT count(DISTINCT left(id::text, 8)) FROM invite'; } | q "$GW" >/dev/null
stop
recover time "$(recover_to time)"; upgrade
if [ -n "${CONTROL:-}" ]; then adopt; expect consistent; exit; fi
q "$CLONE" -c 'ALTER TABLE invite ALTER id SET DEFAULT uuidv7()' || fail "set-up: the migration failed"
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "adopt: $(tail -1 "$W/adopt.log")" ;; esac
expect 'inconclusive|regressions|refused'
