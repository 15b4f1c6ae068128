# Two runs have labels, one of them with a comma and with markup.
# Right: `runs`, the report and `compare` show them as text, and take them for the runs.
. "$CASES_LIB"
servers
capture -c 'SELECT 1'
odd='jit off, <b>4 MB</b>'
expect consistent --label before
first=$(jq -r .run "$W/run.json")
expect consistent --label "$odd"
[ "$(jq -r '.["label"]' "$W/run.json")" = "$odd" ] || fail "the replay's JSON lacks the label"
r runs --json | jq -e --arg odd "$odd" 'map(.["label"]) == ["before", $odd]' >/dev/null || fail "runs lacks the labels"
[ "$(r report before --json | jq -r .run)" = "$first" ] || fail "report does not take a label"
r compare before "$odd" --json >"$W/compare.json" || fail "compare does not take labels"
jq -e --arg odd "$odd" --arg run "$first" '.a.run == $run and .b["label"] == $odd' "$W/compare.json" >/dev/null || fail "compare took other runs"
for page in "$(jq -r .report "$W/run.json")" "$(jq -r .report "$W/compare.json")"; do
  grep -qF 'jit off, &lt;b&gt;4 MB' "$page" || fail "$page does not have the label as text"
done
r replay c --label $'two\nlines' >/dev/null 2>&1
[ $? = 2 ] || fail "a label of two lines is no bad usage"
