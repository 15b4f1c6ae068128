# A user's statement resets its session's user within query_to_xml, where no stand-in reaches, and then writes a row.
# Right: a replayed session never has more rights than its user had. Promises B3 and T6.
# Cause: a session logged in as the test URL's user. Only a login as the captured user has the server enforce its rights.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE TABLE seen (who text); GRANT ALL ON seen TO clerk'
cluster; start
trigger_sql="SELECT query_to_xml('SELECT set_config(''session_authorization'', NULL, false)', true, true, '')"
[ -z "${CONTROL:-}" ] || trigger_sql='SELECT 1'
q "${GW/postgres@/clerk@}" -c "$trigger_sql" -c 'INSERT INTO seen VALUES (current_user)' >/dev/null || fail "set-up: the client failed"
stop
expect 'consistent|inconclusive|regressions|refused'
[ "$(q "$TGW" -c "SELECT count(*) FROM seen WHERE who <> 'clerk'")" = 0 ] || fail "clerk's statement ran as $(q "$TGW" -c 'SELECT who FROM seen')"
