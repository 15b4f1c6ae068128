# The nodes of release f1a6460 run with no capture and no client. Today's `down` exits 3, since a gateway "may be recording". So it does for bcbfb27.
# Right: it stops them. Promise: docs/guides/operations.md, "`status`, `drain` and `down` work on any build's nodes".
# Cause: that release's gateways do not know the message gateway.recording, and RecordingGuard.risk takes any failure for a recording.
. "$CASES_LIB"
new=$REPRISE
[ -n "${CONTROL:-}" ] || REPRISE=$(old_release f1a6460)/reprise
servers
cluster
REPRISE=$new
r down >"$W/down.log" 2>&1 || fail "down: $(head -1 "$W/down.log")"
