# Production admits everyone from a whole network. The test server rejects all of it but Reprise's address, and the run is `consistent`.
# Right: `inconclusive`. CONTROL=1 changes the rules after the restore.
# Cause: sites rightly differ in their addresses, and nothing says from where the test server's clients will come.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
rules() { printf 'host all all %s\n' '127.0.0.1/32 trust' "127.0.0.0/8 $2" >"$W/$1/pg_hba.conf"; }
before_start() { rules production trust; rules test "$(when reject trust)"; }
servers; capture -c 'SELECT 1'
change -c 'SELECT 1'; [ -z "${CONTROL:-}" ] || { rules test reject; pg "$NEW/pg_ctl" -s -D "$W/test" reload; }
expect inconclusive
