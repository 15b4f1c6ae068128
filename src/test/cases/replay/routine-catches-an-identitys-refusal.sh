# Right: no mismatch on an unchanged server.
# Takes: something rare: a routine that tries to keep a given key, and catches the identity's refusal.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE parcel (id int GENERATED $(when ALWAYS 'BY DEFAULT') AS IDENTITY PRIMARY KEY, kg int);
CREATE FUNCTION import(key int, kg int) RETURNS boolean LANGUAGE plpgsql AS
  'BEGIN INSERT INTO parcel VALUES (key, kg); RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';
SQL
capture -c 'SELECT import(7, 1)' -c 'SELECT count(*) FROM parcel'
no_false_alarm 2
