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
of() { jq -r ".nodes[] | select(.name == \"$1\") | .$2" "$W/first-up.json"; }
second=postgresql://postgres@127.0.0.1:$(($(of production-gateway-2 port) + 1))/app
first=$(of planner-1 pid) next=$(of planner-2 pid) pages=("$(of planner-1 metrics)" "$(of planner-2 metrics)")
before_finish() { kill -CONT "$next"; kill "$load"; }

lag() { r capture show c --json | jq -e ".lag | $1"; }
has() { lag "$1" >/dev/null || ! sleep 1; }
ordered() { curl -s "${pages[@]}" | awk '$1 == "reprise_capture_ordered_segments" && $2 > most { most = $2 } END { print most + 0 }'; }
is_past() { [ "$(ordered)" -gt "$1" ] || ! sleep 0.4; }
# goes_past N WHEN: three segments beyond the first N are sealed and ordered.
goes_past() { eventually is_past $(($1 + 2)) || fail "$2, nothing more is ordered: $(lag .)"; }

r capture start c --segment 0.5 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
pgbench -n -c 4 -R 20 -T 380 "$second" >/dev/null 2>&1 &
load=$!
goes_past 0 'at first'

coproc writer { PGAPPNAME=forgetful q "$second"; }
echo 'BEGIN; INSERT INTO loaded VALUES (1);' >&"${writer[1]}"
await activity "application_name = 'forgetful' AND now() - xact_start > '5 s'"
eventually has '.held_by // "" | test("forgetful")' || fail "the session that holds the order back is not named: $(lag .)"
echo 'COMMIT; \q' >&"${writer[1]}"

q "$second" -c 'ALTER TABLE log ATTACH PARTITION loaded DEFAULT' -c 'INSERT INTO log VALUES (2)'
eventually has '.generation == 1' || fail "set-up: a table has got a parent, and the segments stand: $(lag .)"
goes_past "$(ordered)" 'after a withdrawal'

trigger crash "$first"
trigger r drain production-gateway-1 >"$W/drain.log" 2>&1 || fail "drain: $(tail -1 "$W/drain.log")"
goes_past "$(lag .segments)" 'after a planner and a gateway were lost'
trigger kill -STOP "$next"
kill "$load"
stop
trigger grep -q 'no planner has ordered' "$W/stop.log" || fail "set-up: a planner has finished the order"
grep -q 'ordered again, as .*loaded' "$W/stop.log" || fail "the segments were withdrawn once more: $(grep ' as ' "$W/stop.log")"
kill -CONT "$next"
no_false_alarm
