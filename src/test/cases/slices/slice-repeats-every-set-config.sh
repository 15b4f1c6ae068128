# An application with row security starts each transaction with SELECT set_config('request.jwt.claims', '…', true), with the value in the text and over
# the extended protocol, as JDBC's Statement does. A stretch of the last four requests must hold and repeat every such statement since the capture's
# start, and the test gateway runs out of heap. With the default heap it only takes longer, by 20 s for 60,000 of them.
# Right: consistent, as when the value is a parameter (the control). Only a setting's last value counts. Promise: L1, L7.
# Cause: SessionChanges.nameOf leaves out a set_config's value only if it is a parameter, so SessionChange.History supersedes none.
# Crossing.saveIn then puts all of them in one JSON value.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE marker ()'
cluster; heap 128 test-gateway; start
"$PY" - "$GW" "${CONTROL:-}" 5000 <<'PY' || fail "set-up: the clients failed"
import multiprocessing, psycopg, sys
clients = 4
ready = multiprocessing.Barrier(clients)
def work(number):
    session = psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None)
    for i in range(int(sys.argv[3])):
        claims = b'{"sub": "%d-%d", "scope": "%s"}' % (number, i, b"orders:read " * 300)
        value, parameters = (b"$1", [claims]) if sys.argv[2] else (b"'%s'" % claims, [])
        session.pgconn.exec_params(b"SELECT set_config('request.jwt.claims', %s, true)" % value, parameters)
    ready.wait()
    session.execute("TABLE marker")
    ready.wait()
    session.close()
all = [multiprocessing.Process(target=work, args=[n]) for n in range(clients)]
[it.start() for it in all]; [it.join() for it in all]
sys.exit(any(it.exitcode for it in all))
PY
stop
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
timeout 50 "$REPRISE" replay c --speed max --from "$cut" >"$W/run.log" 2>&1
ended=$?
all_running
[ $ended = 0 ] || fail "the stretch ended with $ended: $(tail -1 "$W/run.log")"
