# Right: a server on which a driver's `SELECT version()` now fails with 42501 is not `consistent`.
# Takes: plain use: a hardened server that revokes version() from PUBLIC. The control only adds an alias, so that the query is not on the list.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; q "$SERVER" -c 'CREATE ROLE shop LOGIN'; setup -c 'CREATE ROLE shop LOGIN'
cluster; start; q "${GW/postgres@/shop@}" -c "SELECT pg_catalog.version() $(when '' 'AS v')" -c 'SELECT current_user' | grep -qx shop || fail "set-up: the client failed"
stop; change -c 'REVOKE EXECUTE ON FUNCTION version() FROM PUBLIC'; expect 'regressions|inconclusive'
