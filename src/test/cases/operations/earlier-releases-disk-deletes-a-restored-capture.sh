# Release 69c59b6 deletes a capture by mistake. After the upgrade, all three recorders are put back from a backup. Later one comes back with its
# folder from just before the upgrade, and the capture is deleted on all three. Right: it stays. Promises C2, C4, O12.
# Cause: Lineage.knows takes a disk without a mark for one of every history, though it holds an earlier release's deletions.
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release "${RELEASE:-69c59b6}")/reprise
store
nodes=$(dirname "$(node recorder-1 dir)")
echo '{"ts": 1, "session": 1, "type": "read", "objects": ["t/1"]}' | r capture import c - >/dev/null 2>&1 || fail "set-up: the import"
restart() { r down >/dev/null 2>&1; "$@"; r up >"$W/up.log" 2>&1; }
back_up() { mkdir "$W/backup" && cp -a "$nodes"/recorder-? "$W/backup"; }
upgrade_and_restore() { REPRISE=$new; mv "$nodes/recorder-1" "$W/later" && rm -rf "$nodes"/recorder-? && mv "$W"/backup/* "$nodes"; }
bring_back() { rm -rf "$nodes/recorder-1" && trigger mv "$W/later" "$nodes/recorder-1"; }
restart back_up
r capture delete c >/dev/null 2>&1 || fail "set-up: the deletion"
restart upgrade_and_restore
r capture verify c >/dev/null 2>&1 || fail "set-up: the backup lacks the capture"
restart bring_back || { rm -rf "$nodes/recorder-1"; r up >/dev/null 2>&1; }
r capture verify c >"$W/verify.log" 2>&1 || fail "the restored capture: $(tail -1 "$W/verify.log")"
