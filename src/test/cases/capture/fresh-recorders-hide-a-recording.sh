# The recorders are lost while a capture of the store records. The operator gives it up with `down --allow-gap`, and starts the recorders afresh,
# as docs/guides/capture.md says. `status` and `capture list` show no capture, yet every `capture start` exits 3: "another capture is recording".
# Right: a new capture starts. Promise: `down --allow-gap` gives the capture up, and C13, by which `list` names any remains.
# Cause: the window stays open in the store's log, and Catalog.requireNoneRecording clears only what has a folder on the recorders.
. "$CASES_LIB"
store
trigger start
mapfile -t recorders < <(r status --json | jq -r '.nodes[] | select(.role == "recorder") | .pid')
kill -9 "${recorders[@]}"
r down --allow-gap >"$W/down.log" 2>&1 || fail "set-up: $(tail -1 "$W/down.log")"
rm -r "$W"/cluster/nodes/recorder-*
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
r capture start d >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log"). The list has: $(r capture list --json)"
