# A client sends statements of up to 16 MB that are nearly all tokens: a list of keys, many rows, and many statements in one query.
# Right: each runs or gets an error, and the gateway runs on. Promises S9, S10.
# Cause: a message counted six times its bytes, while its tokens, parse tree and plan take over fifty times as much.
. "$CASES_LIB"
store
heap 256 production-gateway
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'CREATE TABLE log (n int)' || fail "set-up: no tables"
timeout 300 "$PY" - "$GW" <<'PY' >"$W/client.out" 2>&1
import psycopg, sys
session = psycopg.connect(sys.argv[1], autocommit=True)
def outcome(result):
    return (result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"ran").decode() if result.status != psycopg.pq.ExecStatus.FATAL_ERROR or not session.closed else "lost"
for count in 20_000, 230_000, 480_000, 4_000_000:
    for sql in (b"SELECT id FROM t WHERE id IN (" + b"1," * count + b"1)", b"INSERT INTO log VALUES " + b"(1)," * count + b"(1)", b"SHOW timezone;" * (count // 4)):
        got = outcome(session.pgconn.exec_(sql))
        if got not in (("ran",) if count == 20_000 else ("ran", "53200", "54000", "54001")):
            sys.exit(f"{sql[:12]} with {count} items: {got}")
    if outcome(session.pgconn.prepare(b"", b"SELECT id FROM t WHERE id IN (" + b"1," * count + b"1)")) == "lost":
        sys.exit(f"the session was lost in a Parse of {count} items")
print("answered")
PY
all_running
grep -q answered "$W/client.out" || fail "$(tail -1 "$W/client.out")"
