-- A DROP skips a table that is not there yet, and then waits for another. Nothing shows that it skipped the first.
\schema
CREATE TABLE held (id int);
CREATE PROCEDURE await_waiter() LANGUAGE plpgsql AS $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$;
\clients 1 1
BEGIN
CREATE TABLE fresh (id int)
SELECT * FROM held
@other DROP TABLE IF EXISTS fresh, held &
@direct CALL await_waiter()
COMMIT
@other SELECT * FROM fresh
\expect inconclusive
\counts mismatches=0 undecidable<=2
