# Class: WRONG-ANSWER
# Right: a capture is sealed and ordered while it records. Whoever takes that over finds the same segments, so only a new parent withdraws them.
# Takes: ordinary faults: the sealing gateway is drained, the ordering planner is killed, the next is paused, and the stop finds none.
# Cores: 3
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pgbench -iq "$DIRECT" 2>/dev/null
setup -c 'CREATE TABLE log (day int PRIMARY KEY) PARTITION BY RANGE (day); CREATE TABLE loaded (LIKE log INCLUDING ALL)'
r up --json --base-port "$PORT" --gateways 2 --agents 1 --planners 2 --production "$DIRECT" --test "$SERVER" >"$W/first-up.json" 2>"$W/up.log" ||
  fail "up: $(tail -1 "$W/up.log")"
second=postgresql://postgres@127.0.0.1:$(awk '/production-gateway-2/ { found = 1 } found && /^port/ { print $3 + 1; exit }' "$W/cluster/cluster.toml")/app
first=$(node planner-1 pid) next=$(node planner-2 pid)
before_finish() { kill -CONT "$next"; kill "$load"; }

lag() { r capture show c --json | jq -e ".lag | $1"; }
has() { lag "$1" >/dev/null || ! sleep 1; }
# goes_on: three more segments are sealed, and ordered.
goes_on() {
  local since=$SECONDS
  eventually has ".segments >= $(lag .segments) + 3" || fail "$1, nothing more is sealed: $(lag .)"
  is_ordered() { has ".ordering_seconds < $((SECONDS - since - 1))"; }
  eventually is_ordered || fail "$1, nothing more is ordered: $(lag .)"
}

r capture start c --segment 0.5 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
has . || fail "set-up: it has no segments: $(head -1 "$W/start.log")"
pgbench -n -c 4 -R 50 -T 380 "$second" >/dev/null 2>&1 &
load=$!
goes_on 'at first'

coproc writer { PGAPPNAME=forgetful q "$second"; }
echo "BEGIN; UPDATE pgbench_accounts SET filler = 'x' WHERE aid = 0; INSERT INTO pgbench_history (aid) VALUES (0);" >&"${writer[1]}"
eventually has '.held_by // "" | test("forgetful")' || fail "the session that holds the order back is not named: $(lag .)"
echo 'COMMIT; \q' >&"${writer[1]}"

q "$second" -c 'INSERT INTO loaded VALUES (1)'
goes_on 'after a long transaction'
q "$second" -c 'ALTER TABLE log ATTACH PARTITION loaded DEFAULT' -c 'INSERT INTO log VALUES (2)'
eventually has '.generation == 1' || fail "set-up: a table has got a parent, and the segments stand: $(lag .)"

trigger crash "$first"
trigger r drain production-gateway-1 >"$W/drain.log" 2>&1 || fail "drain: $(tail -1 "$W/drain.log")"
goes_on 'after a planner and a gateway were lost'
has '.generation == 1' || fail "the next planner has withdrawn the segments"
trigger kill -STOP "$next"
kill "$load"
stop
trigger grep -q 'no planner has ordered' "$W/stop.log" || fail "set-up: a planner has finished the order"
grep -q 'ordered again, as .*loaded' "$W/stop.log" || fail "the segments were withdrawn once more: $(grep ' as ' "$W/stop.log")"
kill -CONT "$next"
no_false_alarm
