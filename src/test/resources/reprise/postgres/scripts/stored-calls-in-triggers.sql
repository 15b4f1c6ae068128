-- A trigger stamps its row with the running clock. The row shows that time, so nothing is mended or in doubt.
\with row-changes
\schema
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW IS DISTINCT FROM OLD THEN NEW.at := clock_timestamp(); END IF; RETURN NEW; END $$;
CREATE TABLE parcel (id int PRIMARY KEY, kg int, at timestamptz);
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION stamp();
\clients 1 1
BEGIN
INSERT INTO parcel VALUES (1, 1) RETURNING at
INSERT INTO parcel VALUES (2, 1)
UPDATE parcel SET kg = 2 WHERE id = 1
UPDATE parcel SET kg = 1 WHERE id = 2
COMMIT
SELECT * FROM parcel ORDER BY id
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE moment timestamptz := clock_timestamp(); BEGIN
  IF NEW IS DISTINCT FROM OLD THEN NEW.at := moment; END IF; RETURN NEW; END $$
\expect inconclusive
\counts mismatches=0
\again
\test
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW IS DISTINCT FROM OLD THEN NEW.at := clock_timestamp() + interval '1 day'; END IF; RETURN NEW; END $$
\expect regressions
\again
\test
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := clock_timestamp(); RETURN NEW; END'
\expect inconclusive
\says
a trigger got production's time for its row
