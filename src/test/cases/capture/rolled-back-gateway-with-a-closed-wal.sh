# As rolled-back-gateway-reaches-no-node, but production's URL may not read the WAL.
# Right: it turns the clients away, or the capture has a gap. Promises B1, B5, C1, X12.
also_away=production-gateway-1 reader=shop
. "$CASES_LIB"; . "${CASES_LIB%/*}/_rolled-back-gateway.sh"
r capture stop c >/dev/null 2>&1
whole_or_refused "$served"
