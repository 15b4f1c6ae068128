# A trigger adds each updated row's amount to a total, modulo 997. No amount is negative, so the order of rows does not matter.
# Right: `regressions` for a changed step. CONTROL=1 leaves the modulo out.
# Cause: nothing proves the amounts' signs, so the update is in doubt and taints the total. Seed 2 of GeneratedWorkloadIT has such a trigger.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<SQL
CREATE TABLE van (id int PRIMARY KEY, load int); INSERT INTO van VALUES (1, 0);
CREATE TABLE parcel (id int PRIMARY KEY, van int, kg int); INSERT INTO parcel VALUES (1, 1, 3), (2, 1, 4);
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN UPDATE van SET load = $(when '(load + NEW.kg) % 997' 'load + NEW.kg') WHERE id = NEW.van; RETURN NULL; END';
CREATE TRIGGER tally AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION tally();
SQL
capture -c 'UPDATE parcel SET kg = kg + 1 WHERE van = 1' -c 'TABLE van'
change -c 'ALTER TABLE parcel DISABLE TRIGGER tally'
expect regressions
