# A drained gateway's whole disk is rolled back. It serves without the recorders, is killed, and reaches them in its next life, which has no client.
# Right: the capture has a gap. Promises B1, B5, C1, X12.
# Cause: only its memory held that it owed the recorders word of a request.
also_away=production-gateway-1
. "$CASES_LIB"; . "${CASES_LIB%/*}/_rolled-back-gateway.sh"
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
r drain production-gateway-2 >"$W/drain.log" 2>&1 || fail "drain: $(tail -1 "$W/drain.log")"
r capture stop c >"$W/stop.log" 2>&1
[[ $? = [03] ]] || fail "capture stop: $(tail -1 "$W/stop.log")"
whole_or_refused "$served"
[ ! -e "${life%/*}/word-owed" ] || fail "it would mark a later capture too"
