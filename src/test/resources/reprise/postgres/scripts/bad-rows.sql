-- Each of these fails on a row that only one of the servers comes to, or comes to first.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int, s text); CREATE TABLE log (v int); CREATE TABLE twice (id int); CREATE TABLE kinds (kind int, s text);
INSERT INTO t SELECT i, 19 - i, CASE i WHEN 20 THEN 'x' ELSE '1' END FROM generate_series(1, 20) i; INSERT INTO twice VALUES (1), (20), (20);
INSERT INTO kinds SELECT i, CASE i WHEN 1 THEN '1' ELSE 'x' END FROM generate_series(1, 2000) i; CREATE INDEX by_kind ON kinds ((kind * 1 * 1 * 1 * 1)); ANALYZE kinds;
CREATE FUNCTION checked(n int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF n < 0 THEN RAISE 'bad'; END IF; RETURN true; END $$;
CREATE VIEW numbers AS SELECT id, s::int AS number FROM t; CREATE FUNCTION unused() RETURNS int RETURN 1;
\clients 1 1
SELECT 1 FROM t WHERE sqrt(n) > 0 LIMIT 1
SELECT sign(ln(n)) FROM t LIMIT 1
SELECT EXISTS (SELECT FROM t WHERE 2147483647 - n > 0)
SELECT EXISTS (SELECT FROM t WHERE checked(t.n))
SELECT EXISTS (SELECT FROM numbers WHERE number = 1)
SELECT 1 WHERE 1 IN (SELECT sign(sqrt(n)) FROM t LIMIT 1)
SELECT EXISTS (SELECT FROM t WHERE (SELECT id FROM twice WHERE twice.id = t.id) > 0)
SELECT s FROM kinds WHERE kind * 1 * 1 * 1 * 1 = 1 AND s::int = 1
SELECT s::int / (id - 1) FROM t
SELECT 1 FROM t WHERE s::text = 'x' OR 1 / (id - 1) = 0 LIMIT 1
BEGIN
SELECT EXISTS (SELECT FROM t WHERE sqrt(n) > 0)
INSERT INTO log VALUES (1)
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT EXISTS (SELECT FROM t WHERE sqrt(n) > 0)
TABLE log
COMMIT
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back; DROP INDEX by_kind; CREATE OR REPLACE FUNCTION unused() RETURNS int RETURN 2
\expect inconclusive 22012
\counts mismatches=0 undecidable=12 final_state="equal"
