# A function sets a custom setting for its transaction, and then raises. The setting stays defined, so the session later reads it as empty and not as
# null. With a cut in between it reads null: regressions on an unchanged server. The whole replay (the control) is consistent.
# Right: no mismatch, as when the call succeeds. Promise: L1, L7, B3.
# Cause: CutSurvey.follow returns for a statement that failed before it asks whether that changes the session.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE FUNCTION book(who text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.who', who, true); RAISE 'sold out'; END $$;
SQL
capture -c "SELECT book('ann')" -c 'TABLE marker' -c "SELECT current_setting('app.who', true)"
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from="--from $cut"
[ -z "${CONTROL:-}" ] || from=
expect consistent $from
