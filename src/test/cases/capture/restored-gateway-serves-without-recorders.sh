# A drained gateway's folder is restored from a backup of before the drain. It is started while two recorders stand still, is sent requests, and is killed
# before they are back. Right: it turns the clients away, or the capture has a gap. Promises B1, B5, C1, X12.
# Cause: the old folder said that the gateway had not been drained, so it served without leaving word on the recorders.
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
cluster
second=$(node production-gateway-2 url)
recorders=("$(node recorder-1 pid)" "$(node recorder-2 pid)")
before_finish() { kill -CONT "${recorders[@]}"; }
ask() { repeat 100 'SELECT * FROM t' | q "$second" 2>/dev/null | wc -l; }
[ "$(ask)" = 100 ] || fail "set-up: the gateway does not serve"

# With its own folder, a gateway that was killed serves without them.
kill -9 "$(node production-gateway-2 pid)"
kill -STOP "${recorders[@]}"
r up >/dev/null 2>&1
[ "$(ask)" = 100 ] || fail "a gateway that was never drained waits for the recorders"
kill -CONT "${recorders[@]}"

start
folder=$(find "$W/cluster" -type d -name production-gateway-2)
cp -a "$folder" "$W/backup" || fail "set-up: no folder"
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: drain"
restore() { rm -r "$folder" && cp -a "$W/backup" "$folder"; }
trigger restore
kill -STOP "${recorders[@]}"
r up >/dev/null 2>&1
served=$(ask)
kill -9 "$(node production-gateway-2 pid)" || fail "set-up: the gateway did not start"
kill -CONT "${recorders[@]}"
r capture stop c >/dev/null 2>&1
whole_or_refused "$served"
