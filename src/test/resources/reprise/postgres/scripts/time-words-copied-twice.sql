-- The word goes through a temporary table, an update and a trigger. A column that gets none stays exact.
\schema
CREATE TABLE scan (at text, due text); CREATE TABLE kept (at text); CREATE TABLE audit (at text); CREATE TABLE dates (at text);
INSERT INTO scan VALUES ('now', '01/02/2026'); INSERT INTO kept VALUES (NULL);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit VALUES (NEW.at); RETURN NULL; END $$;
CREATE TRIGGER note AFTER UPDATE ON kept FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 1';
\clients 1 1
CREATE TEMP TABLE staged (at text)
INSERT INTO staged SELECT at FROM scan
UPDATE kept SET at = (SELECT max(at) FROM staged)
SELECT at::timestamptz FROM staged
SELECT at::timestamptz FROM kept
SELECT at::timestamptz FROM audit
INSERT INTO dates SELECT due FROM scan
SELECT at::date + days() FROM dates
\test
CREATE OR REPLACE FUNCTION days() RETURNS int LANGUAGE sql AS 'SELECT 2';
\expect regressions
\counts mismatches=1 undecidable=3
