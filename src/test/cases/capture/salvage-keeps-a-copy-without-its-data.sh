# The recorders are down for some seconds while clients COPY. As they catch up, the gateway is killed, so its stream has COPYs whose pieces were never stored.
# With CONTROL=1 it is killed once they have caught up. Right: the salvage leaves such a COPY out, and applies it as rows. Promises B3, B4, R2.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
GATEWAYS=2
servers '-c wal_level=logical -c max_slot_wal_keep_size=4GB'
setup -c "$TABLES; CREATE TABLE big (a text)"
cluster
first=$(node production-gateway-1 url) second=$(node production-gateway-2 url) pid=$(node production-gateway-2 pid)
start_g; serve "$first"; serve "$second"
head -c 4000000 /dev/urandom | base64 -w 1000 >"$W/data"
crash "$(node recorder-1 pid)" "$(node recorder-2 pid)" "$(node recorder-3 pid)"
for _ in $(seq 24); do q "$second" -c "\\copy big FROM $W/data"; done
size() { du -sb "$W/cluster/nodes/recorder-2" 2>/dev/null | cut -f1; }
before=$(size) deadline=$((SECONDS + 60))
r up >/dev/null 2>&1 &
until [ "$(size)" -gt $((before + 25000000)) ] || [ $SECONDS -gt $deadline ]; do sleep 0.01; done
[ -z "${CONTROL:-}" ] || sleep 15
crash "$pid"
wait
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
serve "$first"
stop_g unsealed
salvage
expect consistent
