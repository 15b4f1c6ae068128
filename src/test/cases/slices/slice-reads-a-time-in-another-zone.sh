# A session first calls a PL/pgSQL function in one time zone. The server keeps the function's literal as it read it then, also under a later zone.
# After a cut the session reads it anew: regressions on an unchanged server. So it is with a statement that a driver has prepared.
# The whole replay (the control) is consistent.
# Right: no mismatch. Promises L1, L7 and B3.
# Cause: CutSurvey keeps the settings of a PREPARE, but not those under which a routine or a Parse message was first read.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE marker ();
CREATE TABLE parcel (id int PRIMARY KEY, sent timestamptz);
INSERT INTO parcel VALUES (1, '2023-12-31 20:00+00'), (2, '2024-01-02 00:00+00');
CREATE FUNCTION this_year() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM parcel WHERE sent >= '2024-01-01'); END $$;
SQL
capture <<'SQL'
SET TIME ZONE 'Asia/Tokyo';
SELECT this_year();
SET TIME ZONE 'UTC';
TABLE marker;
SELECT this_year();
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
