# A session keeps a setting of its transaction for good, with SET ... FROM CURRENT. After a cut it has another value: regressions on an
# unchanged server. So it is with a set_config whose value depends on a SET LOCAL. The whole replay (the control) is consistent.
# Right: no mismatch. Promises L1, L7 and B3.
# Cause: a slice repeats each SET in a transaction of its own. CutSurvey.follow asks hasSet only for a PREPARE.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE TABLE parcel (sent timestamptz);
INSERT INTO parcel VALUES ('2024-01-01 00:00+00');
SQL
capture <<'SQL'
BEGIN;
SET LOCAL timezone = 'Asia/Tokyo';
SET timezone FROM CURRENT;
COMMIT;
TABLE marker;
SELECT sent FROM parcel;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
