# A driver puts its values and a trace comment into the text of unnamed statements, in the extended protocol.
# Right: the capture holds them as shapes, and replays consistently. Promise B2.
# Cause: only a simple query's literals were taken out, so the stop analysed every text.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n serial, note text)'
cluster
start
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
import psycopg2, sys
wire = Wire(psycopg2.connect(sys.argv[1], sslmode="disable"))
for sql in ("INSERT INTO t (id, note) VALUES ({0}, 'it''s é {0}') RETURNING *", "UPDATE t SET note = note || -{0} WHERE id = {0}",
            "SELECT note, n FROM t WHERE id <= {0} ORDER BY 2 LIMIT 3"):
    assert "E:" not in wire.say(*(ran(sql.format(i) + f" /* trace {i} */") for i in range(100)), SYNC)
wire.close()
PY
"$PY" "$W/raw.py" "$GW" || fail "set-up: the client failed"
stop
expect consistent
change -c 'ALTER TABLE t ADD CHECK (id < 0)'; expect regressions
r mismatches "$(jq -r .run "$W/run.json")" 2>/dev/null |
  jq -se 'any((.statement | test("VALUES .([0-9]+), .* trace \\1 ")) and (.shape | contains("VALUES ($1, $2)")))' >/dev/null ||
  fail "the mismatch lacks the client's text or its shape"
