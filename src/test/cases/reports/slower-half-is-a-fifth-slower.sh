# Half of a statement's calls take a slow path, and a change has made that path a fifth longer. `compare` must list the statement as slower. CONTROL=1 makes it five times as long.
# Cause: the rule takes a change of that size for the noise of PostgreSQL's runs.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_timings.sh"
factor=1; [ -z "${CONTROL:-}" ] || factor=5
judged slowed 3 $factor
grep -qx 'slower work' "$W/judged" || fail "compare does not list the statement as slower"
