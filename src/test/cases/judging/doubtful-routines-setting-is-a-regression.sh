# Right: an unrepeatable request causes no false mismatch later.
# Takes: plain use: a routine that sets the role or the time zone depending on clock_timestamp(), as when a token has expired.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; q "$SERVER" -c 'CREATE ROLE guest'
setup <<SQL
CREATE ROLE guest;
CREATE TABLE token (expires timestamptz); CREATE TABLE parcel (id int PRIMARY KEY);
CREATE FUNCTION sign_in() RETURNS void LANGUAGE plpgsql AS
  'BEGIN IF $(when clock_timestamp now)() > (SELECT expires FROM token) THEN SET ROLE guest; END IF; END';
SQL
capture -c "INSERT INTO token VALUES (now() + '3 s')" -c 'SELECT sign_in()' -c 'SELECT count(*) FROM parcel'
await finds "$DIRECT" 'token WHERE expires < now()'
unchanged
