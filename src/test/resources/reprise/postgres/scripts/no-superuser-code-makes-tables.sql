-- The call that guards a table which code has made must not disturb that code's transaction.
\with no-superuser
\schema
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE log (day int, note text);
CREATE FUNCTION with_checks() RETURNS int LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE children (id int REFERENCES parents DEFERRABLE INITIALLY DEFERRED); INSERT INTO children VALUES (1); RETURN 1; END $$;
CREATE FUNCTION with_cursor() RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE c refcursor := 'rows'; BEGIN CREATE TABLE found AS SELECT 7 AS n; OPEN c FOR SELECT n FROM found; RETURN c; END $$;
CREATE PROCEDURE with_call() LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE late (n int); END $$;
CREATE FUNCTION make_day() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE IF NOT EXISTS days (day int); INSERT INTO days VALUES (NEW.day); RETURN NEW; END $$;
CREATE TRIGGER make_day BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION make_day();
\clients 1 1 preferQueryMode=simple
BEGIN
SELECT with_checks()
INSERT INTO parents VALUES (1)
COMMIT
BEGIN
SELECT with_cursor()
FETCH ALL FROM rows
COMMIT
CALL with_call()
SELECT n FROM late
INSERT INTO log VALUES (1, 'a')
INSERT INTO log VALUES (2, 'b')
BEGIN READ ONLY
SELECT * FROM log ORDER BY day
COMMIT
SELECT day INTO copied FROM days
SELECT * FROM copied ORDER BY day
DROP TABLE copied, late
\expect quiet
\counts undecidable=0
