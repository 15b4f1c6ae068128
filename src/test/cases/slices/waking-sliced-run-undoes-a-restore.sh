# The command of a sliced run is suspended, as by Ctrl-Z. Someone else then restores the test database and prepares a change in it. When the command wakes,
# it restores its slice over that work. Right: it stops and leaves the test database to the other, as docs/guides/replay.md says. Promises R6, L4.
# Cause: Reservation.requireNoRival looks for a rival's reservation, which ends with the rival's command, and not for the loss of its own.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: no table"
repeat 60 $'INSERT INTO t VALUES (@);\n\\! sleep 0.2' >"$W/client.sql"
capture -f "$W/client.sql"
"$REPRISE" replay c --slices 2 --json >"$W/first.json" 2>"$W/first.log" &
first=$!
before_finish() { kill -9 "$first"; }
for _ in $(seq 60); do r status --json | jq -e '.replay.replayed > 0' >/dev/null && break; done
if [ -n "${CONTROL:-}" ]; then wait "$first"; else kill -STOP "$first"; sleep 5; fi
change -c 'CREATE TABLE added (id int PRIMARY KEY)'
trigger kill -CONT "$first"
wait "$first"
q "$TGW" -c 'SELECT * FROM added' || fail "the run that woke ended as $(jq -r .verdict "$W/first.json"), and the other's change is gone"
