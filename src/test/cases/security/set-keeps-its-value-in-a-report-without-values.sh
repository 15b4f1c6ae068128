# An application gives SET its user or tenant in double quotes, as format's %I does.
# Right: `report --no-values` holds no captured value; only names of tables and columns stay.
. "$CASES_LIB"
servers
quote='"'; [ -z "${CONTROL:-}" ] || quote="'"
capture -c "SET app.user_email = ${quote}MadeUp@example.com$quote" -c "SELECT current_setting('app.user_email')"
expect consistent
run=$(jq -r .run "$W/run.json")
r report "$run" --no-values >/dev/null 2>&1 || fail "set-up: no report"
leaks=$(grep -l MadeUp "$W/cluster/reports/$run"/* | sed 's#.*/##' | xargs)
[ -z "$leaks" ] || fail "the value is in $leaks"
