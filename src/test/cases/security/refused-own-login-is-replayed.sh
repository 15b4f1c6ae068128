# One user has no password on the test server, one may have no connection there, and a pooled session of a third holds a setting that only a superuser may set.
# Right: all are replayed, the server sees one failed password, and the verdict says that the sessions had the test URL's login.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
setup -c 'CREATE ROLE few LOGIN CONNECTION LIMIT 9; CREATE ROLE pooled LOGIN' \
  -c "CREATE FUNCTION audit() RETURNS text LANGUAGE sql SECURITY DEFINER AS \$\$SELECT set_config('log_statement', 'ddl', false)\$\$"
q "$SERVER" -c "CREATE ROLE clerk LOGIN; CREATE ROLE few LOGIN PASSWORD 'sesame' CONNECTION LIMIT 0; CREATE ROLE pooled LOGIN PASSWORD 'sesame'"
cluster
q "${GW/postgres@/pooled@}" -c 'SELECT audit()' -c "\\! $REPRISE capture start c" -c 'SHOW log_statement' >/dev/null 2>&1
for user in clerk clerk clerk few; do q "${GW/postgres@/$user@}" -c 'SELECT session_user' >/dev/null; done
stop
no_false_alarm 0
grep -q 'could not log in as their own users' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
[ "$(grep -c 'password authentication failed for user "clerk"' "$W/test.log")" = 1 ] || fail "not one failed login"
