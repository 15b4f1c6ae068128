# A write that its row limit suspends goes with a Flush and a Sync. The capture has no gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers; setup -c 'CREATE TABLE t (id serial PRIMARY KEY, v int)'
cluster; start
"$PY" - "$GW" "$(when H '')" <<'PY' || fail "the client failed"
import socket, struct, sys, urllib.parse
s = socket.create_connection(('127.0.0.1', urllib.parse.urlparse(sys.argv[1]).port)); f = s.makefile('rb')
m = lambda t, b=b'': t + struct.pack('!I', len(b) + 4) + b
def ask(data):
    s.sendall(data); head = b''
    while head[:1] != b'Z':
        head = f.read(5); body = f.read(struct.unpack('!I', head[1:])[0] - 4); assert head[:1] != b'E', body
fetch = m(b'E', b'p\0' + struct.pack('!I', 2)) + (m(b'H') if sys.argv[2] else b'') + m(b'S')
ask(m(b'', struct.pack('!I', 196608) + b'user\0postgres\0database\0app\0\0'))
ask(m(b'Q', b'BEGIN\0'))
ask(m(b'P', b'\0INSERT INTO t (v) VALUES (1), (2), (3) RETURNING id\0\0\0') + m(b'B', b'p' + b'\0' * 8) + fetch)
ask(fetch); ask(m(b'Q', b'COMMIT\0')); s.sendall(m(b'X'))
PY
stop; expect consistent
