-- RESET ALL leaves the clock and the values that a statement was given.
\schema
CREATE TABLE visit (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(), n int);
CREATE FUNCTION plain() RETURNS int LANGUAGE plpgsql AS 'BEGIN RESET ALL; RETURN 1; END';
CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS 'reset /* them */ all; SELECT 2';
CREATE FUNCTION spelled() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'RESET ALL'; RETURN 3; END$$;
CREATE FUNCTION joined() RETURNS int LANGUAGE plpgsql AS $$BEGIN EXECUTE 'RES' || 'ET ALL;'; RETURN 4; END$$;
CREATE TABLE sale (n int); CREATE TABLE booked (at timestamptz);
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO booked VALUES (now()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER book AFTER INSERT ON sale INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION book();
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 2 3
INSERT INTO visit (n) VALUES (0), (plain()), (0) RETURNING *
INSERT INTO visit (n) VALUES (0), (in_sql()), (0) RETURNING *
INSERT INTO visit (n) VALUES (0), (spelled()), (0) RETURNING *
INSERT INTO visit (n) VALUES (0), (joined()), (0) RETURNING *
BEGIN
INSERT INTO sale VALUES (1)
RESET ALL
COMMIT
RESET ALL
SET app.tenant = 'north'
SELECT plain(), now(), current_setting('app.tenant'), price(1)
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
