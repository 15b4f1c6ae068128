# The test gateway stands still for some seconds in a replay, and `cancel` says that no replay is running.
# Right: the pause costs time, and the run is cancelled. Promise R14.
# Cause: TestGateways took a gateway that did not answer within a second for one that holds no replay.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture -c 'INSERT INTO t VALUES (1)' -c '\! sleep 2' -c 'INSERT INTO t VALUES (2)'
gateway=$(node test-gateway-1 pid)
timeout 200 "$REPRISE" replay c --speed 0.005 >"$W/run.log" 2>&1 &
replay=$!
before_finish() { kill -CONT "$gateway"; jobs -pr | xargs -r kill; }
until r status --json | jq -e .replay >/dev/null; do kill -0 $replay || fail "set-up: the replay has ended"; done
trigger kill -STOP "$gateway"
{ sleep 12; kill -CONT "$gateway"; } &
r cancel >"$W/cancel.log" 2>&1 || fail "cancel: $(tail -1 "$W/cancel.log")"
wait $replay
[ $? = 4 ] || fail "the replay was not cancelled: $(tail -1 "$W/run.log")"
