# The store's nodes restart during a capture, so a gateway dates its requests early. Later two recorders are away until its buffer overflows.
# Right: the salvage keeps no transaction that has lost a request, and is consistent.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
store
r status --json >"$W/status.json"
pids() { jq -r ".nodes[] | select(.name | test(\"$1\")) | .pid" "$W/status.json" | xargs; }
recorders=$(pids 'recorder-[12]') log=$(find "$W/cluster/" -path '*production-gateway-1*' -name '*.log' | head -1)
before_finish() { kill -CONT $recorders; }
q "$GW" -v ON_ERROR_STOP=1 -c 'CREATE TABLE stock (id int PRIMARY KEY, n int, note text)' -c 'INSERT INTO stock VALUES (1, 0), (2, 0)' || fail "set-up: the table"
start_g
restart_store() {
  crash $(pids production-store)
  sleep 12
  r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
}
trigger restart_store
sessions "$GW" <<PY || fail "set-up: the clients"
import base64, os, signal
def recorders(sig):
    for pid in "$recorders".split(): os.kill(int(pid), sig)
b.execute("UPDATE stock SET n = 1 WHERE id = 2")
a.execute("BEGIN")
a.execute("SELECT n FROM stock WHERE id = 1")
time.sleep(2)
recorders(signal.SIGSTOP)
for i in range(400):  # Fills the gateway's buffer.
    b.execute("SELECT n FROM stock WHERE id = 2 AND note = '%s'" % base64.b64encode(os.urandom(750_000)).decode())
    if "has a gap" in open("$log").read(): break
else: sys.exit("no overflow")
for i in range(12):  # Until the blocks are compressed, and the buffer stays full.
    b.execute("SELECT n FROM stock WHERE id = 2 AND note = '%s'" % base64.b64encode(os.urandom(3_000_000)).decode())
    time.sleep(.2)
a.execute("UPDATE stock SET n = 7 WHERE id = 1")  # It is dropped.
time.sleep(.3)
recorders(signal.SIGCONT)
time.sleep(4)
a.execute("COMMIT")
assert b.execute("SELECT n FROM stock WHERE id = 1").fetchone() == (7,)
PY
stop_g overflow
salvage
jq -c '{started, gaps}' "$W/g.json"
jq -c '{state, requests, missing}' "$W/c.json"
verdict consistent
