# A function has a SET clause for a custom setting. After a call the setting stays defined, so the session reads it as empty and not as null.
# With a cut in between it reads null: regressions on an unchanged server. The whole replay (the control) is consistent.
# Right: no mismatch, as when the function calls set_config. Promises L1, L7 and B3.
# Cause: Effects.changesSession is not set for a routine's SET clause, so CutSurvey neither repeats the call nor moves the cut.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE FUNCTION archive() RETURNS int LANGUAGE plpgsql SET app.skip_audit = 'on' AS $$ BEGIN RETURN 1; END $$;
SQL
capture <<'SQL'
SELECT archive();
TABLE marker;
SELECT coalesce(current_setting('app.skip_audit', true), 'off');
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
