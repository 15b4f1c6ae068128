# A LATIN1 client has two statements whose names differ only beyond ASCII. Then it binds a long name whose statement SQL has dropped,
# and the server takes it for a newer one. CONTROL=1 uses plain names. Right: `consistent`, and then a gap. Promises B1, B3.
# Cluster: cold
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE t (n int)'
clients <<'PY'
link = a.connection.pgconn
first, second = (b's\xe4', b's\xf6') if TRIGGER else (b'sa', b'so')
start()
run(a, 'SET client_encoding = LATIN1')
link.prepare(first, b'INSERT INTO t VALUES (1)')
link.prepare(second, b'INSERT INTO t VALUES (2)')
assert link.exec_prepared(first, []).command_tuples == 1
run(a, 'TABLE t')
PY
expect consistent
[ -z "${CONTROL:-}" ] || exit 0

r capture start d >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
sessions "$GW" <<'PY' || fail "set-up: the client failed"
link, long = a.connection.pgconn, b's' * 70
link.prepare(long + b'a', b'INSERT INTO t VALUES (1)')
a.execute(b'DEALLOCATE ' + long + b'a')
link.prepare(long + b'b', b'INSERT INTO t VALUES (2)')
assert link.exec_prepared(long + b'a', []).command_tuples == 1
PY
! r capture stop d >"$W/stop.log" 2>&1 || fail "the capture is complete, with a statement that did not run"
grep -qi gap "$W/stop.log" || fail "capture stop: $(tail -1 "$W/stop.log")"
