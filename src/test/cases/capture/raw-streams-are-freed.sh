# Class: WRONG-ANSWER
# Right: a capture whose raw blocks are freed outlives its planner, and replays. Its stop still finds what the first segments hid.
# With a gap, it is salvaged up to its last seam.
# Takes: ordinary faults: the ordering planner is killed, and in a second capture the gateway.
# Cores: 3
. "$CASES_LIB"; . "${CASES_LIB%/*}/_salvage.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pgbench -iq "$DIRECT" 2>/dev/null
setup -c "$TABLES; CREATE ROLE clerk"
export REPRISE_ORDER_RELOADS=1
cluster
before_finish() { kill "$load"; }
# stretches NAME: the folders that a recorder has, or has deleted, for later blocks of that capture's streams.
stretches() { compgen -G "$W/cluster/nodes/recorder-1/data/$1/capture%2F$2%2F*%2Fraw%2F*" >/dev/null; }
is_freed() { stretches deleted "$1" || ! sleep 1; }
record() {
  r capture start "$1" --segment 1 --free-raw >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
  serve "$GW"
  [ "$1" = g ] || setup -c 'ALTER ROLE clerk SET work_mem = 5000'
  pgbench -n -c 3 -R 10 -T 380 "$GW" >/dev/null 2>&1 &
  load=$!
  eventually is_freed "$1" || fail "no raw blocks are freed: $(r capture show "$1" --json | jq -c .lag)"
}

record c
crash "$(node planner-1 pid)"
kill "$load"
stop
grep -q 'goes on from the checkpoint' "$W/stop.log" || fail "set-up: the stop read no checkpoint"
r capture show c --json | jq -e 'any(.uncertainties[]; .detail | test("default settings"))' >/dev/null || fail "a change past the gateways is forgotten"
! stretches blobs c || fail "raw blocks have outlasted the stop"
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
no_false_alarm
r capture delete c >/dev/null 2>&1

record g
crash "$(node production-gateway-1 pid)"
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
stop_g unsealed
salvage
holds c '.requests > 30 and (.missing[-1].cause | startswith("everything"))'
r capture delete g >/dev/null 2>&1
r capture verify c >"$W/verify.log" 2>&1 || fail "capture verify: $(tail -1 "$W/verify.log")"
verdict consistent
catches_a_change
