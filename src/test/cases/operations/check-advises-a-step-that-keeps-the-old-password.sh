# Production's password changes, and `up` is given the new one while the gateway runs.
# Right: `check` names the step that makes the gateway take it, and a capture starts after that step.
. "$CASES_LIB"
servers
setup -c "CREATE ROLE recorder LOGIN SUPERUSER PASSWORD 'one'"
sed -i '1i host all recorder 127.0.0.1/32 scram-sha-256' "$W/production/pg_hba.conf"; setup -c 'SELECT pg_reload_conf()'
is_closed() { ! PGPASSWORD=wrong answers "${DIRECT/postgres@/recorder@}"; }; await is_closed
first_up --production "${DIRECT/postgres@/recorder:one@}" --test "$SERVER"
setup -c "ALTER ROLE recorder PASSWORD 'two'"
r up --production "${DIRECT/postgres@/recorder:two@}" >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
r check >"$W/check.log" 2>&1
grep -A1 'password authentication failed' "$W/check.log" | grep -q 'reprise down' || fail "check said: $(grep -m1 Fix "$W/check.log")"
r down >/dev/null && r up >"$W/up.log" 2>&1 || fail "the step failed: $(tail -1 "$W/up.log")"
start
