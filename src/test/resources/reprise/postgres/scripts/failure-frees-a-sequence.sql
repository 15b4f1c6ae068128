-- A failure frees its transaction's lock on a sequence, which a rollback to a savepoint does not.
\schema
CREATE TABLE t (id serial PRIMARY KEY, code int UNIQUE);
CREATE PROCEDURE await_waiter() LANGUAGE plpgsql AS $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$;
\clients 1 1
BEGIN
INSERT INTO t (code) VALUES (1)
SELECT 1 / 0
@other ALTER SEQUENCE t_id_seq RESTART WITH 100
SELECT 1
ROLLBACK
-- This failure waits for a commit, so it is tried more than once. The ALTER waits for it.
@first BEGIN
@first INSERT INTO t VALUES (0, 2)
BEGIN ISOLATION LEVEL REPEATABLE READ
INSERT INTO t (code) VALUES (3)
INSERT INTO t VALUES (-1, 2) &
@direct CALL await_waiter()
@other ALTER SEQUENCE t_id_seq RESTART WITH 200 &
@first COMMIT
@other INSERT INTO t (code) VALUES (4) RETURNING id
ROLLBACK
SELECT * FROM t ORDER BY id
\expect consistent 22012 25P02 23505
