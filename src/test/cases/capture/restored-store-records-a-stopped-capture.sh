# Production's store is backed up while a capture records, and put back by the guide after that capture has stopped.
# Its window is then open again: `status` shows no recording, and `capture start` says that one is, even after another `capture stop`.
# Right: the next capture starts. Promise C8.
# Cause: StoreSource.endForgottenWindow ends a window only if its folder is gone, and not if its capture has a verdict.
. "$CASES_LIB"
store
nodes=$(dirname "$(node production-store-1 dir)")
up() { r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
start
mapfile -t voters < <(r status --json | jq '.nodes[] | select(.name | startswith("production-store")) | .pid')
kill -STOP "${voters[@]}"
mkdir "$W/backup" && cp -a "$nodes"/production-store-? "$W/backup"
kill -CONT "${voters[@]}"
stop
r down >/dev/null 2>&1
put_back() { rm -rf "$nodes"/production-store-? && cp -a "$W"/backup/* "$nodes"; }
trigger put_back
up
r capture start next >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
