# A user's code changes its session's user where no stand-in reaches, and a session that calls it has the test URL's login.
# The code is made by another session, by dynamic SQL in the same one, or before the capture.
# Right: the run is stopped before the code can take the superuser's rights, and says what to do. With --trust logins it goes on.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE maker LOGIN; CREATE ROLE clerk LOGIN'; done
q "$SERVER" -c 'ALTER ROLE clerk CONNECTION LIMIT 0'
setup -c 'GRANT ALL ON SCHEMA public TO PUBLIC' -c 'CREATE TABLE seen (who text); GRANT ALL ON seen TO clerk'
cluster; own=${GW/postgres@/maker@}
lowered() { q "${GW/postgres@/clerk@}" -v ON_ERROR_STOP=1 "$@" -c "SELECT up(NULL, false)" -c 'INSERT INTO seen VALUES (current_user)' >/dev/null || fail "set-up: the client failed"; }
make="CREATE OR REPLACE AGGREGATE up(text, boolean) (sfunc = set_config, stype = text, initcond = 'session_authorization')"
check() {
  stop; expect 'consistent|inconclusive|regressions'
  [ "$(q "$TGW" -c "SELECT count(*) FROM seen WHERE who <> 'clerk'")" = 0 ] || fail "clerk became the superuser by code $1"
  [ "$got" = inconclusive ] && grep -q -- '--trust logins' "$W/run.json" || fail "code $1: $(jq -r .reason "$W/run.json")"
}
start; q "$own" -c "$make"; lowered; check 'from another session'
r capture delete c >/dev/null 2>&1; setup -c 'DROP AGGREGATE up(text, boolean)'
start; lowered -c "DO \$\$ BEGIN EXECUTE '' || \$q\$$make\$q\$; END \$\$"; check 'from dynamic SQL'
r capture delete c >/dev/null 2>&1
start; lowered; check 'in the base'
expect regressions --trust logins
