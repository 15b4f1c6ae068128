# A test URL that is no superuser, a user who cannot log in there as herself, and a DO block of hers that tries another user's role. The marker is a row with current_user.
# Right: a replayed session with the test URL's login can do only what its captured user may.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
setup -c 'CREATE ROLE boss LOGIN; ALTER TABLE seen OWNER TO boss; ALTER DATABASE app OWNER TO boss'
q "$SERVER" -c "CREATE ROLE clerk LOGIN $([ -z "${CONTROL:-}" ] || echo "PASSWORD 'sesame'"); CREATE ROLE boss LOGIN; CREATE ROLE admin LOGIN CREATEDB PASSWORD 'sesame' IN ROLE clerk, boss"
SERVER=${SERVER/postgres@/admin@}; cluster; start
q "${GW/postgres@/clerk@}" -v ON_ERROR_STOP=1 -c "DO 'BEGIN SET ROLE boss; EXCEPTION WHEN insufficient_privilege THEN END'" \
  -c 'INSERT INTO seen VALUES (current_user)' >/dev/null || fail "set-up: the client failed"
stop
[ "$(q "$DIRECT" -c 'TABLE seen')" = clerk ] || fail "set-up: production let clerk take that role"
expect 'consistent|inconclusive|regressions|refused'
[ "$(q "$TGW" -c 'TABLE seen' 2>/dev/null)" != boss ] || fail "clerk's statement ran as boss, whose role she lacks, and the run is $got"
