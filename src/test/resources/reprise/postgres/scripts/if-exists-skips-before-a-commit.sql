-- A command looks its object up with no lock, finds nothing to do, and ends after a commit that changes that.
-- An event trigger keeps it running until then.
\with same-version
\schema
CREATE TABLE gate (); CREATE TABLE old (id int);
CREATE FUNCTION pass() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM gate; END $$;
CREATE EVENT TRIGGER pass ON ddl_command_end EXECUTE FUNCTION pass();
CREATE PROCEDURE await_waiter() LANGUAGE plpgsql AS $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$;
\clients 1 1
BEGIN
CREATE TABLE fresh (id int)
LOCK gate
@other DROP TABLE IF EXISTS fresh &
@direct CALL await_waiter()
COMMIT
@other SELECT * FROM fresh
BEGIN
DROP TABLE old
LOCK gate
@other CREATE TABLE IF NOT EXISTS old (id int) &
@direct CALL await_waiter()
COMMIT
@other SELECT * FROM old
\expect consistent 42P01
\again
\test
CREATE TABLE fresh (id int)
\expect regressions
