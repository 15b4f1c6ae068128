# A routine stores errors' contexts, which quote statements that call the clock and nextval in several spellings.
# Right: the replay stores the same texts, so the run is `consistent`, also when the database is used again, and a changed statement is a regression.
# Promise: B3, V1.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE SEQUENCE s; CREATE TABLE scan (id int PRIMARY KEY, at timestamptz, day date, n bigint); INSERT INTO scan VALUES (1);
CREATE TABLE error_log (context text, stack text, at timestamptz);
CREATE FUNCTION here(timestamptz) RETURNS text LANGUAGE plpgsql AS 'DECLARE c text; BEGIN GET DIAGNOSTICS c := PG_CONTEXT; RETURN c; END';
CREATE FUNCTION add_scan(parcel int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO scan VALUES (parcel, greatest(NOW(), pg_catalog.now(), CAST(now() AS date), CURRENT_TIMESTAMP (3)), current_date,
    CASE WHEN parcel > 1 THEN NextVal('s') END);
END $$;
CREATE FUNCTION scanned(parcel int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE entry error_log; state text;
BEGIN
  PERFORM add_scan(parcel), LocalTimestamp;
EXCEPTION WHEN unique_violation THEN
  GET STACKED DIAGNOSTICS entry.context = PG_EXCEPTION_CONTEXT, state = RETURNED_SQLSTATE;
  INSERT INTO error_log VALUES (entry.context, here(now()), now());
END $$;
SQL
capture -c 'SELECT scanned(1)' -c 'SELECT * FROM error_log'
expect consistent
change -c 'SELECT 1'; expect consistent
change -c "$(q "$DIRECT" -c "SELECT replace(pg_get_functiondef('add_scan'::regproc), 'greatest', 'least')")"; expect regressions
