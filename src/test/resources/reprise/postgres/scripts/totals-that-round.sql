-- A total that rounds what it is given depends on the order of its amounts once its sign changes. One that has room for them does not.
\with row-changes
\schema
CREATE TABLE account (id int PRIMARY KEY, total numeric(12, 2)); INSERT INTO account VALUES (1, 0), (2, 0);
CREATE TABLE ledger (id int PRIMARY KEY, total numeric(12, 3)); INSERT INTO ledger VALUES (1, 0);
CREATE TABLE entry (id int PRIMARY KEY, amount numeric(12, 3), booked bool); INSERT INTO entry VALUES (1, 10.125), (2, -20);
CREATE TABLE line (LIKE entry INCLUDING ALL); INSERT INTO line TABLE entry;
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE account SET total = total + NEW.amount WHERE id = 1; RETURN NULL; END';
CREATE TRIGGER book AFTER UPDATE ON entry FOR EACH ROW EXECUTE FUNCTION book();
CREATE FUNCTION credit(amount numeric) RETURNS void LANGUAGE sql AS 'UPDATE account SET total = total + amount WHERE id = 2';
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE ledger SET total = total + NEW.amount WHERE id = 1; RETURN NULL; END';
CREATE TRIGGER post AFTER UPDATE ON line FOR EACH ROW EXECUTE FUNCTION post();
\clients 1 1
UPDATE entry SET booked = true
SELECT credit(amount) FROM entry
UPDATE line SET booked = true
SELECT * FROM account
SELECT * FROM ledger
\test
CREATE INDEX back ON entry (id DESC); CLUSTER entry USING back; CREATE INDEX up ON line (id DESC); CLUSTER line USING up
\expect quiet
\counts undecidable<=3
\again
\test
CREATE OR REPLACE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE ledger SET total = total - NEW.amount WHERE id = 1; RETURN NULL; END';
\expect regressions
