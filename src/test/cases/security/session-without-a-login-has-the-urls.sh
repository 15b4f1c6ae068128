# The test server has no password for a plain user. With CONTROL=1 it has the test URL's.
# Right: the server itself holds that user's sessions back, so none is logged in as the URL's superuser. Or the replay is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
q "$SERVER" -c "CREATE ROLE clerk LOGIN $([ -z "${CONTROL:-}" ] || echo "PASSWORD 'sesame'")" \
  -c "ALTER SYSTEM SET log_line_prefix = 'login %u '" -c "ALTER SYSTEM SET log_statement = 'mod'" -c 'SELECT pg_reload_conf()' >/dev/null
cluster; GW=${GW/postgres@/clerk@}
capture -c 'INSERT INTO seen VALUES (current_user)'
expect 'consistent|inconclusive|refused'
login=$(grep -aoP '^login \K\w+(?= .*INSERT INTO seen)' "$W/test.log" | sort -u)
[ "$got" = refused ] || [ "$login" = clerk ] || fail "clerk's session had the login of $login"
