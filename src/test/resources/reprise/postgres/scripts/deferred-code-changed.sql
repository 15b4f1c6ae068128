-- No other session touches what the trigger reads or writes, so its commit cannot have raced.
\schema
CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE trail (item int, what text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trail VALUES (NEW.id, 'right'); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON item INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
\clients 1 1
BEGIN
INSERT INTO item VALUES (1)
COMMIT
SELECT * FROM trail
\test
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trail VALUES (NEW.id, 'wrong'); RETURN NULL; END $$
\expect regressions
\counts mismatches=1 undecidable=0
