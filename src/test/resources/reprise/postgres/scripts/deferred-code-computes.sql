-- A commit that failed on a computation is tried, and no order of rows excuses one in changed code.
\schema
CREATE TABLE same (id int PRIMARY KEY); CREATE TABLE mended (id int PRIMARY KEY);
CREATE FUNCTION divide() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM 1 / NEW.id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER divide AFTER INSERT ON same INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION divide();
CREATE CONSTRAINT TRIGGER divide AFTER INSERT ON mended INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION divide();
CREATE TABLE parcel (id int PRIMARY KEY); INSERT INTO parcel VALUES (1), (2);
CREATE FUNCTION price(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 * 2; END';
\clients 1 1
INSERT INTO same VALUES (0)
BEGIN
INSERT INTO mended VALUES (0)
COMMIT
SELECT json_agg(price(id)) FROM parcel
\test
DROP TRIGGER divide ON mended;
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 0; END';
\expect regressions 22012
\counts mismatches=2 undecidable=0 interrupted=0
