# Release 4776682 captures, plans and replays a report whose statements are 2 kB long. After the upgrade, a power cut loses the plan's pages, which are not
# synced. `explain` of the run then fails for good: "this release plans differently". Right: it builds the plan again. Promises G8, O12, P1.
# With CONTROL=1 the statements are short.
# Cause: PageBuilder now ends pages by the length of their statements, also when it repairs a plan of an earlier version, so the digest differs.
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release 4776682)/reprise
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'INSERT INTO t VALUES (1)' || fail "set-up: no table"
columns=$(seq -f 'id AS column_%.0f' -s , "$([ -n "${CONTROL:-}" ] && echo 2 || echo 120)")
repeat 60 "SELECT $columns, id AS report_@ FROM t WHERE id = 1" | capture
r plan c >/dev/null 2>&1 || fail "set-up: no plan"
expect consistent
run=$(jq -r .run "$W/run.json")
r down >/dev/null 2>&1
REPRISE=$new
rm "$W"/cluster/nodes/recorder-*/data/blobs/*plan-*/*recomputable* || fail "set-up: the plan's pages were not found"
r up >/dev/null 2>&1 || fail "set-up: the cluster did not start again"
timeout 60 "$REPRISE" explain "$run" 30 >/dev/null 2>"$W/explain.log" || fail "explain exits $?: $(tail -1 "$W/explain.log")"
