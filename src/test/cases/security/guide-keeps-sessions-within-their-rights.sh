# The test server asks for passwords, and gets its roles as step 1 of "Testing an upgrade" says. Both users have defaults that only a superuser may set.
# Right: SQL that resets its session's user stays that user. Promises B3 and T6.
# Cause: a session logged in as the test URL's user.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
setup -c "ALTER ROLE clerk SET log_statement = 'ddl'" -c "ALTER ROLE postgres SET log_min_duration_statement = '1s'"
cluster
r roles >"$W/guide.log" 2>&1 || fail "roles: $(tail -1 "$W/guide.log")"
evade
jq -e '.mismatches == 0 and .final_state == "equal"' "$W/run.json" >/dev/null || fail "$(jq -r .reason "$W/run.json")"
! grep -q 'could not log in' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
