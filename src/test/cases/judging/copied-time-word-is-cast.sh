# A statement copies the stored word now to another table, and a query casts it to a time there: `regressions` on an unchanged server.
# Right: no mismatch. Promise: B3, V1.
# Cause: objects/StoredTimes follows such words from the base and from statements' own values, and not through copies or computations.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "CREATE TABLE scan (at text); CREATE TABLE kept (at text); INSERT INTO scan VALUES ('$(when now 2026-01-01)')"
capture -c 'INSERT INTO kept TABLE scan' -c 'SELECT at::timestamptz FROM kept'
no_false_alarm 1
