# A function cuts the word `now` out of a longer one. It is stored, and cast to a time. Right: no mismatch. Promise: B3.
# Cause: objects/StoredTimes follows copies and concatenations, and no other computation.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE scan (at text)'
capture -c "INSERT INTO scan VALUES ($(when "left('nowhere', 3)" "'no' || 'w'"))" -c 'SELECT at::timestamptz FROM scan'
no_false_alarm 1
