# A session computes a setting's value from a time, and then changes its time zone again. After a cut the value is another: regressions on an unchanged server.
# Right: no mismatch, as in the whole replay (the control). Promises L1, L7 and B3.
# Cause: SessionChange.History dropped a superseded SET, though a later one that still counts had got its value under it.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE marker ()'
capture <<'SQL'
SET timezone = 'America/Lima';
SET timezone = 'Asia/Tokyo';
SELECT set_config('app.since', (SELECT timestamptz '2024-01-01 00:00+00'::text), false);
SET timezone = 'Europe/Oslo';
SET timezone = 'Europe/London';
TABLE marker;
SELECT current_setting('app.since'), timestamptz '2024-07-01 00:00+00';
SQL
cut=$(r capture export c 2>/dev/null | grep -an marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
trigger jq -e ".stretch.from == $cut" "$W/run.json" >/dev/null || fail "the cut has moved"
