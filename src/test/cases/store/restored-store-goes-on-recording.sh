# Production's store is backed up while a capture records, and put back after that capture has stopped. Clients then use it, and no capture is started.
# Right: the gateway ends the window that has come back, and seals its stream. Promise C8.
. "$CASES_LIB"
store
nodes=$(dirname "$(node production-store-1 dir)")
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
start
mapfile -t voters < <(r status --json | jq '.nodes[] | select(.name | startswith("production-store")) | .pid')
kill -STOP "${voters[@]}"
mkdir "$W/backup" && cp -a "$nodes"/production-store-? "$W/backup"
kill -CONT "${voters[@]}"
q "$GW" -c 'INSERT INTO t VALUES (1)'
stop
r down >/dev/null 2>&1
put_back() { rm -rf "$nodes"/production-store-? && cp -a "$W"/backup/* "$nodes"; }
trigger put_back
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
has_sealed() {
  q "$GW" -c 'SELECT count(*) FROM t' >/dev/null &&
    grep -aE 'recording into|sealing the stream' "$W/cluster/logs/production-gateway-1.log" | tail -1 | grep -q sealing
}
eventually has_sealed || fail "the gateway still records into the stopped capture"
expect consistent
