# Step 1 of the upgrade guide, on a test server that has pg_stat_statements with track = all. A monitoring user can then read the superuser's password.
# With passwordcheck, which refuses it for one user, it is in the server's log, and no user gets it. Right: it is in neither. With CONTROL=1 there is no module.
# Cause: add_roles put the password in clear into the text of ALTER ROLE, inside one DO block.
. "$CASES_LIB"
export REPRISE_PRODUCTION_PASSWORD=old REPRISE_TEST_PASSWORD=orders-sesame-7 REPRISE_CONTROL_PASSWORD=orders-sesame-7
load_modules() { printf '%s\n' "shared_preload_libraries = 'pg_stat_statements, passwordcheck'" 'pg_stat_statements.track = all' >>"$W/test/postgresql.conf"; }
before_start() { trigger load_modules; }
step_1() { r roles >"$W/guide.log" 2>&1; }
has_password() { [ "$(q "$SERVER" -c "SELECT rolpassword IS NOT NULL FROM pg_authid WHERE rolname = '$1'")" = t ]; }
servers
q "$SERVER" -v ON_ERROR_STOP=1 -c 'SET pg_stat_statements.track = none' -c "CREATE ROLE admin LOGIN SUPERUSER PASSWORD '$REPRISE_TEST_PASSWORD'" \
  -c 'CREATE ROLE monitor LOGIN IN ROLE pg_monitor' -c 'CREATE EXTENSION pg_stat_statements' || fail "set-up: no admin"
SERVER=${SERVER/postgres@/admin@} cluster

setup -c 'CREATE ROLE shop LOGIN'
step_1
has_password shop || fail "set-up: $(tail -1 "$W/guide.log")"
seen=$(q "${SERVER/postgres@/monitor@}" -c 'SELECT query FROM pg_stat_statements' 2>/dev/null | grep -m1 sesame) && wrong="a monitor reads: $seen. "

setup -c 'CREATE ROLE clerk LOGIN; CREATE ROLE orders LOGIN'
step_1
seen=$(grep -om1 'CONTEXT.*sesame.*' "$W/test.log") && wrong+="the log has: $seen. "
has_password clerk || wrong+="clerk has no password."
[ -z "${wrong:-}" ] || fail "$wrong"
