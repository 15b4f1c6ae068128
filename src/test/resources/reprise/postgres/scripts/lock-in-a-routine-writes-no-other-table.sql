-- A routine's LOCK is ordered against every table. But its transaction takes no key that another has freed since its snapshot,
-- and it carries no taint to other tables.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1), (2, 2);
CREATE TABLE turn (id int PRIMARY KEY); CREATE TABLE draw (id int PRIMARY KEY, lot float8); INSERT INTO draw VALUES (1, 0);
CREATE PROCEDURE take_turn() LANGUAGE plpgsql AS $$ BEGIN LOCK turn; DELETE FROM turn; INSERT INTO turn VALUES (1); END $$;
\clients 1 1
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT 1
@other DELETE FROM t WHERE id = 1
CALL take_turn()
COMMIT
UPDATE draw SET lot = floor(random()) WHERE id = 1
CALL take_turn()
UPDATE t SET n = n + 1 WHERE id = 2 RETURNING n
\expect consistent
\again
\test
CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.n := 2 * NEW.n; RETURN NEW; END $$;
CREATE TRIGGER twice BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION twice()
\expect regressions
