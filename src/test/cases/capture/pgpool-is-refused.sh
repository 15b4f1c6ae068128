# Production's URL leads to a stand-in for Pgpool-II, which passes everything on and answers SHOW pool_version. With CONTROL=1 it is a plain proxy.
# Right: the start is refused, since the real one stalls on probes. A plain proxy's is not.
. "$CASES_LIB"
servers
"$PY" - $((PORT + 92)) "$PP" <<'PY' &
import os, socket, sys, threading
def relay(source, target):
    try:
        while data := source.recv(65536):
            target.sendall(data if os.environ.get('CONTROL') else data.replace(b'SHOW pool_version', b'SELECT 4.3       '))
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass
listener = socket.create_server(('127.0.0.1', int(sys.argv[1])))
while True:
    ends = listener.accept()[0], socket.create_connection(('127.0.0.1', int(sys.argv[2])))
    for pair in ends, ends[::-1]:
        threading.Thread(target=relay, args=pair, daemon=True).start()
PY
proxy=$!
after_finish() { kill "$proxy"; }
POOLER=${DIRECT/$PP/$((PORT + 92))}; await answers "$POOLER"
cluster "$POOLER"
[ -z "${CONTROL:-}" ] || { start; exit 0; }
r capture start c >"$W/start.log" 2>&1
[ $? = 3 ] && grep -q Pgpool "$W/start.log" || fail "the start was not refused: $(tail -1 "$W/start.log")"
r check 2>&1 | grep -q Pgpool || fail "check does not name it"
