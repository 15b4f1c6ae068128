# The test server has no password for a user, whose SQL resets its session's user within query_to_xml.
# Right: it stays that user. Promises B3 and T6.
# Cause: its sessions can only log in as the test URL's user. To give it a password would alter the whole server.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_evasion.sh"
q "$SERVER" -c "CREATE ROLE clerk LOGIN $([ -z "${CONTROL:-}" ] || echo "PASSWORD 'sesame'")"
evade
