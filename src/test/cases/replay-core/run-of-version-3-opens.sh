# Release fc28437 writes runs of version 3: a consistent one, one with mismatches, and one that it leaves half done.
# Right: today's release reports them as that one did, and finishes the last. Promise: docs/formats.md, "versions 1 to 3 are still read".
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release fc28437)/reprise
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, v int)' || fail "set-up: no table"
capture < <(repeat 1000 'INSERT INTO t VALUES (@, @); SELECT v FROM t WHERE id = @')
name() { jq -r .run "$W/run.json"; }
expect consistent; good=$(name)
expect regressions --inject lost-write; bad=$(name)
expect inconclusive --until 1000
told() { for run in "$good" "$bad"; do r report "$run" --json | jq '{verdict, matched, mismatches, final_state, differing_tables, fault, seconds}'; r mismatches "$run" | jq -c '{request, expected, actual, path}'; done 2>/dev/null; }
told >"$W/before"
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
told >"$W/after"
grep -q '"verdict": "regressions"' "$W/after" || fail "no report"
diff "$W/before" "$W/after" || fail "the runs read differently"
r replay c --resume --json >"$W/run.json" 2>"$W/run.log"
jq -e '.verdict == "consistent"' "$W/run.json" >/dev/null || fail "resumed: $(jq -c . "$W/run.json")"
