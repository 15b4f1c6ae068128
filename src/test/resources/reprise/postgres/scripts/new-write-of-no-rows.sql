-- A doubtful write of no rows runs in a savepoint, which must not undo a new trigger's write.
\schema
CREATE TABLE token (id int PRIMARY KEY, ends timestamptz); CREATE TABLE sweep (n int);
\clients 1 1
BEGIN
DELETE FROM token WHERE ends < clock_timestamp()
COMMIT
SELECT count(*) FROM sweep
\test
CREATE FUNCTION swept() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO sweep VALUES (1); RETURN NULL; END $$;
CREATE TRIGGER swept AFTER DELETE ON token EXECUTE FUNCTION swept();
\expect regressions
\counts mismatches=1
