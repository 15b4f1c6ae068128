# A drained gateway is started again while two recorders stand still, is sent requests, and is killed before they are back.
# Right: it turns the clients away, or the capture has a gap. Promises B1, B5, C1, X12.
# Cause: as in drained-gateway-serves-again.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
cluster
second=$(node production-gateway-2 url)
recorders=("$(node recorder-1 pid)" "$(node recorder-2 pid)")
before_finish() { kill -CONT "${recorders[@]}"; }
start
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: drain"
kill -STOP "${recorders[@]}"
r up >/dev/null 2>&1
served=$(repeat 100 'SELECT * FROM t' | q "$second" 2>/dev/null | wc -l)
kill -9 "$(node production-gateway-2 pid)"
kill -CONT "${recorders[@]}"
r capture stop c >/dev/null 2>&1
whole_or_refused "$served"
