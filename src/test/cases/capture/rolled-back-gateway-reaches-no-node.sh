# A drained gateway's whole disk is rolled back. It serves while it reaches neither the recorders nor another gateway, is killed, and stays away until the capture has stopped.
# Right: it turns the clients away, or the capture has a gap. Promises B1, B5, C1, X12.
also_away=production-gateway-1
. "$CASES_LIB"; . "${CASES_LIB%/*}/_rolled-back-gateway.sh"
r capture stop c >/dev/null 2>&1
whole_or_refused "$served"
