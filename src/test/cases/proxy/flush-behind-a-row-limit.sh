# Outside a block, a write with RETURNING goes as an Execute with a row limit, a Flush and a Sync. Its probe must come ahead of that Sync.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers; setup -c 'CREATE TABLE t (id serial PRIMARY KEY, at timestamptz DEFAULT now())'
cluster; start
"$PY" - "$GW" "$(when H '')" <<'PY'; client=$?
import socket, struct, sys, time, urllib.parse
s = socket.create_connection(('127.0.0.1', urllib.parse.urlparse(sys.argv[1]).port)); f = s.makefile('rb')
m = lambda t, b=b'': t + struct.pack('!I', len(b) + 4) + b
def ask(data):
    s.sendall(data); got = {}
    while b'Z' not in got:
        head = f.read(5); got[head[:1]] = f.read(struct.unpack('!I', head[1:])[0] - 4)
    return got
query = lambda sql: ask(m(b'Q', sql + b'\0'))
def limited_write():
    ask(m(b'P', b'\0INSERT INTO t DEFAULT VALUES RETURNING id\0\0\0') + m(b'B', b'\0' * 8) + m(b'E', b'\0' + struct.pack('!I', 100))
        + (m(b'H') if sys.argv[2] else b'') + m(b'S'))
ask(m(b'', struct.pack('!I', 196608) + b'user\0postgres\0database\0app\0\0'))
limited_write(); error = query(b'BEGIN ISOLATION LEVEL SERIALIZABLE').get(b'E'); query(b'ROLLBACK')
limited_write(); time.sleep(3)
late = int(query(b'INSERT INTO t DEFAULT VALUES RETURNING floor(extract(epoch FROM clock_timestamp() - at))')[b'D'][6:])
s.sendall(m(b'X'))
if error or late >= 2: sys.exit(f'BEGIN got {error and error[:90]}, and a row was stored with a now() that is {late} s old')
PY
[ $client = 0 ] || fail "recording changed a client's answers"
stop; no_false_alarm 1
