# A text column from before the capture holds the word now, and a query casts it to a time. The replay gets its own time: `regressions` on an unchanged server.
# Right: no mismatch. Promise: B3, V1.
# Cause: only a statement's own strings are searched for such words, and a capture does not show which stored values a query meets.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c "CREATE TABLE scan (id int PRIMARY KEY, at text); INSERT INTO scan VALUES (1, '$(when now 2026-01-01)')"
capture -c 'SELECT at::timestamptz FROM scan'
no_false_alarm 1
