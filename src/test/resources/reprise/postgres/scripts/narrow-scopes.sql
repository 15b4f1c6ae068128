-- In each read, what looks like a condition on the key is about something else, or has a value that
-- is spelt in another way. A replay that took it for one row would run ahead of the slow writer.
\schema
CREATE TABLE depot (id int PRIMARY KEY);
CREATE TABLE stock (id int PRIMARY KEY, n int);
CREATE TABLE part (sku text PRIMARY KEY, n int);
CREATE TABLE zone (level int PRIMARY KEY, n int);
INSERT INTO depot VALUES (1), (2);
INSERT INTO stock VALUES (1, 0), (2, 0);
INSERT INTO part VALUES ('a', 0);
INSERT INTO zone VALUES (1, 0), (2, 0);
CREATE FUNCTION total(level int) RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT sum(n) FROM zone WHERE level = 1); END';
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET plpgsql.variable_conflict = use_variable', current_database()); END $$;
\clients 1 1
@b SELECT 1
@c SELECT 1
@d SELECT 1
SELECT pg_sleep(0.5)
UPDATE stock SET n = 5 WHERE id = 2
UPDATE part SET n = 1 WHERE sku = 'a'
UPDATE zone SET n = 5 WHERE level = 2
@b SELECT (SELECT sum(j.n) FROM (stock x JOIN depot d USING (id)) j WHERE x.id = 1) FROM depot x WHERE x.id = 1
@c SELECT n FROM part WHERE sku = N'a'
@d SELECT total(1)
\expect consistent
