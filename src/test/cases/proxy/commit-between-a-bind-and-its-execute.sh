# Outside a block, a client sends Bind and Flush, as cursor libraries do, so that Bind gets no probe. Another's commit lands before its Execute.
# Right: no mismatch, and with no such commit the query is compared.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE t (n int)'; cluster; start
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
import psycopg2, sys
reader, writer = (Wire(psycopg2.connect(sys.argv[1], sslmode="disable")) for _ in range(2))
for level in "read committed", "repeatable read":
    reader.say(simple(f"SET default_transaction_isolation = '{level}'"))
    for between in "SELECT 1", "INSERT INTO t VALUES (1)":
        reader.socket.sendall(bound("SELECT count(*) FROM t") + message(b"H", b""))
        reader.replies.read(10)
        writer.say(simple(between))
        print(reader.say(execute(""), SYNC))
reader.close()
writer.close()
PY
seen=$("$PY" "$W/raw.py" "$GW" | grep -o 'D:[0-9]' | xargs)
[ "$seen" = 'D:0 D:0 D:1 D:1' ] || fail "the client read $seen"
stop
no_false_alarm 2
