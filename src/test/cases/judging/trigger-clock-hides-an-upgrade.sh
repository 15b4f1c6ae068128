# An upgrade, and a trigger that stamps under a condition which the upgrade changes.
# Right: on the newer version the trigger stamps a row that production left alone, so the run is not `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<SQL
CREATE TABLE risk (id int PRIMARY KEY, days int, at timestamptz);
INSERT INTO risk VALUES (1, 0, '2020-01-01');
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF 0.5 ^ NEW.days::numeric > 0 THEN NEW.at := $(when clock_timestamp now)(); END IF; RETURN NEW; END';
CREATE TRIGGER stamp BEFORE UPDATE ON risk FOR EACH ROW EXECUTE FUNCTION stamp();
SQL
capture -c 'UPDATE risk SET days = 100 WHERE id = 1' -c 'SELECT at FROM risk WHERE id = 1'
grep -q 2020 "$W/client.out" && [ "$(q "$SERVER" -c 'SELECT 0.5 ^ 100::numeric > 0')" = t ] || fail "set-up: the versions do not differ"
any
[ "$got" != consistent ] || fail "a trigger that now stamps the row gave consistent"
