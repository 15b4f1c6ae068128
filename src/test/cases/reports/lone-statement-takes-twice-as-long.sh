# A capture's only statement takes twice as long. `compare` must list it as slower. CONTROL=1 makes it five times as long.
# Cause: no other statement shows what the machine did, so a drift of up to 100% is allowed.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_timings.sh"
factor=2.2; [ -z "${CONTROL:-}" ] || factor=5.5 # The second run was a tenth faster.
judged slowed 1 $factor
grep -qx 'slower work' "$W/judged" || fail "compare does not list the statement as slower"
