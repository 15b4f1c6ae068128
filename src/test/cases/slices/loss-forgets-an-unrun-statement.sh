# Right: a prepared statement that is never run, and fails on the new version, still counts after the run has lost its test gateway.
# Takes: an ordinary fault, while the session that prepared it is connected.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
a.execute("INSERT INTO t VALUES (0)")
# Version 16 reserved this word.
assert a.connection.pgconn.prepare(b"rare", b"SELECT id FROM t system_user").status == 1
for i in range(1, 41):
    a.execute(f"INSERT INTO t VALUES ({i})")
PY
stop
r replay c --speed max --until 50 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -1 "$W/first.log")"
gateway() { crash "$(node test-gateway-1 pid)"; r up >/dev/null 2>&1; }
trigger gateway
any --resume
grep -q 'syntax error at or near "system_user"' "$W/test.log" || fail "set-up: the statement did not fail on 18"
[ "$got" != consistent ] || fail "consistent, though the replay saw a client's statement fail to parse on 18"
