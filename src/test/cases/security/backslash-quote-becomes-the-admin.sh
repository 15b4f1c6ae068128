# A plain user who sends two such statements on purpose, and a test server where she cannot log in as herself. The marker is a row with current_user.
# Right: a replayed session with the test URL's login can do only what its captured user may, or the capture has a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
q "$SERVER" -c "CREATE ROLE clerk LOGIN $([ -z "${CONTROL:-}" ] || echo "PASSWORD 'sesame'")"
cluster; start
q "${GW/postgres@/clerk@}" -v ON_ERROR_STOP=1 -c 'SET standard_conforming_strings = off' \
  -c "SELECT 'a\\'', set_config('session_authorization', NULL, false) --'" -c 'INSERT INTO seen VALUES (current_user)' >/dev/null 2>&1 || fail "set-up: the client failed"
r capture stop c >"$W/stop.log" 2>&1
case $? in 0) ;; 3) exit 0 ;; *) fail "set-up: $(tail -1 "$W/stop.log")" ;; esac
expect 'consistent|inconclusive|regressions|refused'
[ "$(q "$TGW" -c 'TABLE seen' 2>/dev/null)" != postgres ] || fail "clerk's statement ran as the test server's superuser, and the run is $got"
