-- Triggers and batches that leave the same in any order of rows are exact, so a change to them shows.
\schema
CREATE TABLE line (id int PRIMARY KEY, bill int, cents int); INSERT INTO line SELECT i, i % 2, i FROM generate_series(1, 9) i;
CREATE TABLE bill (id int PRIMARY KEY, total int, edited bool); INSERT INTO bill VALUES (0), (1);
CREATE TABLE turnover (bill int PRIMARY KEY, cents int, lines int); CREATE TABLE copy (line int, cents int);
CREATE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 2';
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE bill SET total = (SELECT sum(cents) FROM line WHERE bill = NEW.bill), edited = true WHERE id = NEW.bill;
  INSERT INTO turnover VALUES (NEW.bill, tax(NEW.cents), 1) ON CONFLICT (bill) DO UPDATE SET cents = turnover.cents + excluded.cents, lines = turnover.lines + 1;
  DELETE FROM copy WHERE line = OLD.id; INSERT INTO copy VALUES (NEW.id, NEW.cents);
  RETURN NULL; END $$;
CREATE TRIGGER follow AFTER UPDATE ON line FOR EACH ROW EXECUTE FUNCTION follow();
\clients 1 2
UPDATE line SET cents = cents + 10
UPDATE line SET cents = x.cents FROM (VALUES (1, 10), (2, 20), (99, 0)) x (id, cents) WHERE line.id = x.id
UPDATE line SET cents = x.cents FROM unnest('{3,4,99}'::int[], '{5,5,5}'::int[]) x (id, cents) WHERE line.id = x.id
SELECT * FROM bill, turnover, copy
\test
CREATE INDEX back ON line (id DESC); CLUSTER line USING back
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION tax(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 3';
\expect regressions
\counts undecidable=0
