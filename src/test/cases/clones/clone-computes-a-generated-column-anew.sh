# An unchanged clone gives no regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup <<'SQL'
CREATE FUNCTION tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 19 / 100';
CREATE TABLE sale (id int PRIMARY KEY, cents int, note text, tax int GENERATED ALWAYS AS (tax(cents)) STORED);
INSERT INTO sale VALUES (1, 1000);
SQL
trigger setup -c "CREATE OR REPLACE FUNCTION tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT \$1 * 20 / 100'"
backup; start_without_copy
q "$GW" -c "UPDATE sale SET note = 'paid' WHERE id = 1"
stop
recover lsn "$(recover_to lsn)"
adopt
expect 'consistent|inconclusive'
