# A client prepares a statement with a literal, and does not run it. After a migration it no longer prepares. The verdict quotes its text with
# the literal, in junit.xml, in what `replay` prints to a pipe, and in `report --no-values`.
# Right: those hold no captured value. Promise: E9.
# Cause: Preparations.report puts the statement's text and the server's message into a remark, and no Decoder masks a verdict's reason.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE customer (id int PRIMARY KEY, email text, phone text)'
cluster; start
sessions "$GW" <<'P'
a.connection.pgconn.prepare(b"s", b"SELECT phone FROM customer WHERE email = 'ada@example.com'")
a.execute("SELECT count(*) FROM customer")
P
stop
trigger change -c 'ALTER TABLE customer RENAME phone TO mobile'
expect 'inconclusive|consistent'; run=$(jq -r .run "$W/run.json")
r report "$run" --no-values >"$W/no-values.txt" 2>&1
leaks=$(cd "$W" && grep -l ada@example.com no-values.txt run.json "cluster/reports/$run"/* | xargs -r -n1 basename | xargs)
[ -z "$leaks" ] || fail "a captured literal is in: $leaks"
