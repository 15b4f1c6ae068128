# As unpaired-prepare-loses-its-set, but the transaction is still prepared at the stop.
LATE=1
. "${CASES_LIB%/*}/events/unpaired-prepare-loses-its-set.sh"
