# On PostgreSQL 18, a client sends an Execute and then a simple query, with no Sync between. Directly, both stay in one open block, which it can roll back.
# While a capture records, the query commits both.
# Right: as on a direct connection, with a gap. Promise: X2, X3.
# Cause: proxy/Restatement ends a restated query with a Sync.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c 'CREATE TABLE t (n int)'
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
for ahead in ran("INSERT INTO t VALUES (1)"), ran("SET work_mem = '8MB'"), bound("VALUES (1), (2)") + execute("", 1):
    for end in simple("ROLLBACK"), simple("SELECT 1 / 0"), simple("SELECT 1; SELECT 2"), SYNC:
        wire = Wire(psycopg2.connect(URL, sslmode="disable"))
        for messages in ahead + simple("INSERT INTO t VALUES (2)"), simple("INSERT INTO t VALUES (3)"), end:
            print(wire.say(messages), "rows:", value("SELECT count(*) FROM t"))
        wire.close()
PY
same_as_direct <"$W/raw.py"
has_gap() {
  r capture stop c >"$W/stop.log" 2>&1
  grep -q 'no Sync' "$W/stop.log" || fail "no gap: $(tail -1 "$W/stop.log")"
}
trigger has_gap
