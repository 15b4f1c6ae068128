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
