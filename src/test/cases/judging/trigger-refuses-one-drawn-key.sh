# A trigger refuses the row whose serial key is 2. The replay hands that failed insert a spare value, which the trigger lets pass: `regressions` on an
# unchanged server. The control's trigger refuses the row by another column.
# Right: no mismatch. Promises B3 and V1.
# Cause: Spares cannot tell a trigger that decides by the key from one that only names it in its error, whose changes must stay mismatches.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<SQL
CREATE TABLE seat (id serial PRIMARY KEY, guest int);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.$(when id guest) = 2 THEN RAISE ''reserved''; END IF; RETURN NEW; END';
CREATE TRIGGER refuse BEFORE INSERT ON seat FOR EACH ROW EXECUTE FUNCTION refuse();
SQL
capture -c 'INSERT INTO seat (guest) VALUES (1)' -c 'INSERT INTO seat (guest) VALUES (2)'
no_false_alarm 1
