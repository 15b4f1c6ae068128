# An application of three statements puts a trace ID in a comment on each request, as sqlcommenter does. A dropped index makes one of them,
# which runs 60 times, many times slower. `compare --threshold 100` does not name it, and may name unchanged ones that met a pause.
# Right: it exits 1 and names the statement, as it does without the comments. Promise: P9.
# Cause: timings are kept by a request's text with its comments, and not by its StatementName. So each request is a statement that ran once, the
# first 4,000 fill coordinator/Tally, and all later ones are pooled as "(other statements)", which compare judges as one steady statement.
# Cores: 4, exclusive
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, customer int); INSERT INTO t SELECT g, g FROM generate_series(1, 30000) g' -c 'CREATE INDEX by_customer ON t (customer)' -c 'VACUUM ANALYZE'
"$PY" - "${CONTROL:-}" >"$W/load.sql" <<'P'
import sys, uuid
def say(sql): print(sql, "" if sys.argv[1] else f"/*traceparent='00-{uuid.uuid4().hex}-01'*/", ";")
for i in range(1, 15001):
    say(f"SELECT id FROM t WHERE id = {i}"); say(f"SELECT id + 1 FROM t WHERE id = {i}")
    if i > 3000 and i % 200 == 0: say(f"SELECT count(*) FROM t WHERE customer = {i}")
P
capture -f "$W/load.sql"
expect consistent; expect consistent; before=$(jq -r .run "$W/run.json")
change -c 'DROP INDEX by_customer'; expect consistent; after=$(jq -r .run "$W/run.json")
r compare "$before" "$after" --threshold 100 --json >"$W/compare.json"; code=$?
jq -c '{compared, too_noisy, slower: [.slower[] | [.statement[:60], .ratio]][:3], flagged: (.slower | length)}' "$W/compare.json"
jq -e '.slower | any(.statement | test("customer"))' "$W/compare.json" >/dev/null || fail "compare exited $code, and does not name the slower statement"
