# A session sets the order of a date's fields, and later only the output's style, as drivers do. The server keeps the order. After a cut the session
# reads 01/02/2024 month first: regressions on an unchanged server. The whole replay (the control) is consistent.
# Right: no mismatch. Promises L1, L7 and B3.
# Cause: SessionChange.History keeps only the last SET of a name, but a value of DateStyle changes only the part that it names.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE TABLE parcel (id int PRIMARY KEY, due date);
SQL
capture <<'SQL'
SET DateStyle = 'ISO, DMY';
SET DateStyle = 'ISO';
TABLE marker;
INSERT INTO parcel VALUES (1, '01/02/2024') RETURNING due;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
