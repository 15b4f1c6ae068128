-- What a capture defines and drops again leaves the rest of it decidable.
\schema
CREATE TABLE account (id int PRIMARY KEY, cents int); INSERT INTO account VALUES (1, 0);
\clients 1 1
CREATE VIEW v AS SELECT 1
DROP VIEW v
CREATE TEMP TABLE t (id serial)
\clients 1 3
UPDATE account SET cents = cents + 1 WHERE id = 1
SELECT cents FROM account WHERE id = 1
\test
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.cents := NEW.cents + 1; RETURN NEW; END';
CREATE TRIGGER t BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION f()
\expect regressions
\counts mismatches=3 undecidable=0
