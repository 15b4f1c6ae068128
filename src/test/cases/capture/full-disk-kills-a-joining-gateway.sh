# A drained gateway is started again on a full disk, during a capture.
# Right: it serves and records, or fails to start before it joins.
# Cluster: cold
. "$CASES_LIB"
GATEWAYS=2
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
disk=$W/cluster/nodes/production-gateway-2
mkdir -p -m 700 "$W/cluster" "$W/cluster/nodes" "$disk"
mount -t tmpfs -o size=1m,nr_inodes=50,mode=700 tmpfs "$disk" || fail "set-up: cannot mount"
after_finish() { umount -l "$disk"; }
cluster
second=$(node production-gateway-2 url)
start
q "$second" -c 'INSERT INTO t VALUES (1)'
r drain production-gateway-2 >/dev/null 2>&1 || fail "set-up: the drain failed"
fill() { for i in $(seq 60); do touch "$disk/filler-$i" 2>/dev/null; done; } # No room for a new file, as on a full ext4.
trigger fill
if r up >/dev/null 2>&1; then q "$second" -c 'INSERT INTO t VALUES (2)' 2>&1 | head -1; fi
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log" || fail "capture stop: $(jq -c '.gaps // .' "$W/stop.json")"
expect consistent
