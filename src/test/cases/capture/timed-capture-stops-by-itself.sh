# A capture is started with --for, and no command runs after that. The planner that keeps the time is killed and started again.
# Right: the capture becomes complete, leaves nothing on production, and replays. With no planner, such a start is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY)'
cluster
r capture start c --for 2 >"$W/start.log" 2>&1
[ $? = 2 ] || fail "a time with no unit gave: $(tail -1 "$W/start.log")"
crash "$(node planner-1 pid)"
r capture start c --for 1h >"$W/start.log" 2>&1
[ $? = 4 ] && grep -q 'needs a planner' "$W/start.log" || fail "with no planner, the start said: $(tail -1 "$W/start.log")"
up() { r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
is_complete() { r capture show "$1" --json | jq -e '.state == "complete" and .row_changes' >/dev/null; }
up
r capture start brief --for 1s >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
eventually is_complete brief || fail "the capture did not stop"

planner=$(node planner-1 pid)
until [ -e "$W/enough" ]; do q "$GW" -c 'INSERT INTO parcel DEFAULT VALUES'; sleep 0.2; done &
before_finish() { touch "$W/enough"; }
r capture start c --for 8s >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
crash "$planner"
up
eventually is_complete c || fail "the capture did not stop after its planner's restart"
touch "$W/enough"; wait
r capture show c --json | jq -e 'def at: sub("\\.[0-9]+"; "") | fromdate; (.stopped | at) - (.started | at) >= 8 and .requests > 0' >/dev/null ||
  fail "it stopped early: $(r capture show c --json | jq -c '{started, stopped, requests}')"
is_free() { ! finds "$DIRECT" pg_replication_slots && ! activity "application_name ^@ 'reprise'"; }
eventually is_free || fail "a slot or a session is left"
expect consistent
