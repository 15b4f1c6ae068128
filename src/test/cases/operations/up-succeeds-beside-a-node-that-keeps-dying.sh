# A node dies each time that it has begun to serve, while `up` still waits for another, which is paused.
# Right: `up` exits 0 only if that node runs, and otherwise names it. With CONTROL=1 it stays up. Promise O4.
. "$CASES_LIB"
servers
cluster
agent=$(node agent-1 pid) port=$(node planner-1 port)
before_finish() { kill -CONT "$agent"; jobs -pr | xargs -r kill -9; }
crash "$(node planner-1 pid)"
kill -STOP "$agent"
"$REPRISE" up >"$W/up.log" 2>&1 &
up=$!
listener() { ss -Hltnp "sport = :$port" | grep -o 'pid=[0-9]*' | head -1; }
up_runs() { [ -n "$(jobs -pr)" ]; }
while up_runs; do
  planner=$(listener)
  sleep 1 # `up` asks it many times a second.
  if [ -n "$planner" ] && [ "$(listener)" = "$planner" ] && up_runs && kill -STOP $up 2>/dev/null; then
    grep -q 'nodes are running' "$W/up.log" || trigger crash "${planner#pid=}"
    kill -CONT $up
  fi
done
wait $up
code=$?
if [ "$(node planner-1 state)" = running ]; then
  [ $code = 0 ] || fail "the planner runs, and up exited $code: $(tail -1 "$W/up.log")"
else
  [ $code = 4 ] && grep -q '^reprise: planner-1' "$W/up.log" || fail "the planner is down, and up exited $code"
fi
