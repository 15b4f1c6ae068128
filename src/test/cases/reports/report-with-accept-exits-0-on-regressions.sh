# A pipeline that replays, and then gates on `report RUN --accept FILE`.
# Right: a command that judges a run exits 1 if it finds regressions.
. "$CASES_LIB"
servers
setup -c "CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10'"
capture -c 'SELECT random()' -c 'SELECT fee()'
raise() { change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'"; }
raise; expect regressions
judge=(report "$(jq -r .run "$W/run.json")")
[ -z "${CONTROL:-}" ] || { raise; judge=(replay c --no-restore); }
r "${judge[@]}" --accept "$(jq -r .undecidable_list "$W/run.json")" --json >"$W/again.json" 2>"$W/again.log"; code=$?
[ "$(jq -r .verdict "$W/again.json")" = regressions ] || fail "set-up: $(head -c 200 "$W/again.json")"
[ $code != 0 ] || fail "${judge[0]} --accept judged the run as regressions, and exited 0"
[ -z "${CONTROL:-}" ] || exit 0
page=$(jq -r .report "$W/again.json")
jq -e '.values == false and (.first_causes[0].examples[0].actual.rows | length == 0)' "$W/again.json" >/dev/null || fail "a build log gets values"
jq -e '.first_causes[0].examples[0].actual.rows == [["15"]]' "${page%.html}.json" >/dev/null || fail "the report's file lacks the values"
jq -e '.not_tested | any(test("logins"))' "$W/run.json" >/dev/null && grep -q 'Not tested: .*logins' "$page" || fail "the verdict does not name logins as not tested"
