# One transaction does what cannot be recorded. Later, another is open while the gateway's buffer overflows.
# Right: a salvage lacks both, so the gaps cover their first and last reads. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
cluster
recorders="$(node recorder-1 pid) $(node recorder-2 pid)"
before_finish() { xargs kill -CONT <<<"$recorders"; }
start_g
NOW=$NOW RECORDERS=$recorders LOG=$W/cluster/logs/production-gateway-1.log sessions "$GW" >"$W/times" <<'P' || fail "set-up: the client failed"
import os
def read(): print(a.execute(os.environ['NOW']).fetchone()[0])
def around(event):
    a.execute('BEGIN'); read(); time.sleep(0.2)
    event()
    time.sleep(2); read(); a.execute('COMMIT')
def overflow():
    os.system('kill -STOP $RECORDERS')
    while os.system('grep -q "buffer filled" "$LOG"'):
        b.execute('SELECT length(%b)', [os.urandom(1 << 20)])
    os.system('kill -CONT $RECORDERS')
around(lambda: a.execute("UPDATE pg_settings SET setting = '1MB' WHERE name = 'work_mem'"))
# This comes last, since its gap lasts until the buffer has drained.
around(overflow)
P
stop_g overflow
holds g 'any(.gaps[]; .code == "unrecordable")'
while read -r time; do in_a_gap "$time"; done <"$W/times"
