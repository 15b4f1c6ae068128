# A pooled session sets its time zone as it connects, as Rails does, and calls a function with a date in its text. Another changes zones, and
# calls a function whose time has a zone. Right: a change to either function is a regression. Promise: B2, V2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TABLE parcel (sent timestamptz); INSERT INTO parcel VALUES ('2024-02-01');
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION local_year() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(fee()) FROM parcel WHERE sent >= '2024-01-01'); END $$;
CREATE FUNCTION utc_year() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(fee()) FROM parcel WHERE sent >= '2024-01-01 00:00+00'); END $$;
SQL
clients <<'PY'
run(a, "SET client_min_messages TO 'warning'", "SET SESSION timezone TO 'Asia/Tokyo'", 'SELECT local_year()')
run(b, 'SELECT utc_year()', "SET TIME ZONE 'Asia/Tokyo'")
start()
run(a, 'SELECT local_year()')
run(b, "SET TIME ZONE 'UTC'", 'SELECT utc_year()')
PY
change -c "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
jq -e '.mismatches == 2' "$W/run.json" >/dev/null || fail "$(jq .mismatches "$W/run.json") mismatches"
