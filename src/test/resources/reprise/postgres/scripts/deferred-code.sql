-- A commit runs a trigger that locks a row and draws a value, or checks a unique key against open transactions.
\schema
CREATE TABLE stock (id int PRIMARY KEY, n int DEFAULT 0, last int); INSERT INTO stock SELECT generate_series(1, 20); CREATE TABLE log (id serial);
CREATE TABLE sales (id bigserial PRIMARY KEY, item int); CREATE TABLE seats (k int UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET n = n + 1, last = NEW.id WHERE id = NEW.item; RETURN NULL; END';
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log DEFAULT VALUES; RETURN NULL; END'; CREATE TABLE noted (v int);
CREATE CONSTRAINT TRIGGER take AFTER INSERT ON sales INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION take();
CREATE CONSTRAINT TRIGGER note AFTER INSERT ON noted INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
\clients 6 30
BEGIN
SELECT * FROM stock WHERE id = :any FOR UPDATE
SELECT pg_sleep(0.002)
COMMIT
INSERT INTO sales (item) VALUES (:any)
BEGIN
INSERT INTO seats VALUES (:round * 20 + :any)
SELECT pg_sleep(0.002)
COMMIT
SELECT count(*) FROM seats
INSERT INTO noted VALUES (1)
SELECT max(id) FROM log
\expect inconclusive 40P01 23505
\counts mismatches=0
