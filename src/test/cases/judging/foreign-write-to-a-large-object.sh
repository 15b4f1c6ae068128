# Someone writes to a large object of the test database during a replay. The verdict is `regressions`. Right: `inconclusive`. Promise R8.
# Cause: no trigger fires for a write to a catalog.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
servers; setup -c "SELECT lo_from_bytea(4242, 'one')"
capture -c 'SELECT 1' -c 'SELECT 2' -c 'SELECT 3' -c 'SELECT 4'
meddle inconclusive -c "SELECT lo_put(4242, 0, 'two')"
