# A session sets a value in one client encoding, and then takes another. After a cut the bytes are read in the wrong one: regressions on an unchanged server.
# Right: no mismatch, as in the whole replay (the control). Promises L1, L7 and B3.
# Cause: SessionChange.History dropped a superseded SET, though a later one that still counts had got its value under it.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE marker ()'
capture <<'SQL'
SET client_encoding = 'LATIN1';
SET app.city = 'Malmö';
SET client_encoding = 'UTF8';
TABLE marker;
SELECT current_setting('app.city');
SQL
cut=$(r capture export c 2>/dev/null | grep -an marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
trigger jq -e ".stretch.from == $cut" "$W/run.json" >/dev/null || fail "the cut has moved"
