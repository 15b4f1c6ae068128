-- Functions that no statement names: behind a cast, an aggregate, a domain and a trigger's WHEN.
\schema
CREATE TABLE rates (id int PRIMARY KEY, v int); INSERT INTO rates VALUES (1, 0);
CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE AS 'SELECT v FROM public.rates WHERE id = 1';
CREATE TYPE grade AS ENUM ('a'); CREATE TABLE grades (id int PRIMARY KEY, g grade); INSERT INTO grades VALUES (1, 'a');
CREATE FUNCTION points(grade) RETURNS int LANGUAGE sql STABLE AS 'SELECT public.rate()';
CREATE CAST (grade AS int) WITH FUNCTION points AS IMPLICIT;
CREATE FUNCTION step(int, int) RETURNS int LANGUAGE sql STABLE AS 'SELECT $1 + $2 * public.rate()';
CREATE AGGREGATE weighted(int) (SFUNC = step, STYPE = int, INITCOND = 0);
CREATE DOMAIN lucky AS int CHECK ((VALUE + rate()) % 2 = 0); CREATE DOMAIN luckier AS lucky;
CREATE FUNCTION same(luckier) RETURNS int LANGUAGE sql AS 'SELECT $1';
CREATE TABLE t (id int PRIMARY KEY, v int, fired int); INSERT INTO t SELECT i, 0, 0 FROM generate_series(0, 20) i;
CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.fired := NEW.fired + 1; RETURN NEW; END';
CREATE TRIGGER fire BEFORE UPDATE ON t FOR EACH ROW WHEN ((rate() + extract(microseconds FROM now())::int) % 2 = 0) EXECUTE FUNCTION fire();
\clients 6 25
UPDATE rates SET v = v + 1 WHERE id = 1
SELECT 'a'::grade::int
SELECT g + 0 FROM grades WHERE id = 1
SELECT weighted(i ORDER BY i) FROM generate_series(1, 3) i
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT :any::luckier
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT same(:any)
COMMIT
BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE t SET v = v + 1 WHERE id = :client RETURNING fired
COMMIT
\expect consistent 23514
