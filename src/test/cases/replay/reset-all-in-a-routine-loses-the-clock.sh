# Right: now() gives no mismatch on an unchanged server.
# Cause: GivenValues passes the clock and drawn values in custom settings, which RESET ALL clears. reprise.now() then falls back on the real clock, and nothing is in doubt.
# Takes: something rare: a routine that runs RESET ALL, and then reads now().
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE visit (tenant int PRIMARY KEY, at timestamptz DEFAULT now());
CREATE FUNCTION enter(tenant int) RETURNS void LANGUAGE plpgsql AS
  'BEGIN RESET $(when ALL search_path); INSERT INTO public.visit VALUES (tenant); END';
SQL
capture -c 'SELECT enter(1)' -c 'TABLE visit'
no_false_alarm 2
