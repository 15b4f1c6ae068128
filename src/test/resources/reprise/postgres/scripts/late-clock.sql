-- A replay's clock is past a deadline that production met. Nothing that follows from that is a mismatch.
\schema
CREATE FUNCTION late() RETURNS bool LANGUAGE sql AS $$ SELECT clock_timestamp() > now() + '4 s' $$;
CREATE TABLE hold (id int PRIMARY KEY, confirmed bool); INSERT INTO hold VALUES (1), (2); CREATE TABLE paid (hold int PRIMARY KEY);
CREATE FUNCTION confirm() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF NOT late() THEN UPDATE hold SET confirmed = true WHERE id = 1; RETURN; END IF; RAISE 'late'; END $$;
CREATE TABLE seat (id int PRIMARY KEY, taken bool); INSERT INTO seat VALUES (1);
CREATE FUNCTION lock_seat() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM seat WHERE id = 1 AND NOT late() FOR UPDATE; IF NOT FOUND THEN RAISE 'late'; END IF; END $$;
CREATE TABLE bid (id int PRIMARY KEY, closes timestamptz CHECK (closes > clock_timestamp()));
CREATE TABLE shift (starts timestamptz, ends timestamptz, CHECK (starts < ends));
CREATE TABLE vote (id int PRIMARY KEY);
CREATE FUNCTION in_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT NOT late(); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER in_time AFTER INSERT ON vote INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION in_time();
CREATE TABLE booking (id serial PRIMARY KEY, n int);
CREATE FUNCTION go_west() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF late() THEN SET TIME ZONE 'America/Lima'; END IF; END $$;
CREATE FUNCTION sign_out() RETURNS void LANGUAGE plpgsql AS $$ BEGIN IF late() THEN PERFORM set_config('role', 'pg_monitor', true); END IF; END $$;
CREATE SEQUENCE turn;
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
\clients 1 1
BEGIN
SELECT confirm()
INSERT INTO paid VALUES (1)
COMMIT
SELECT * FROM hold, paid
BEGIN
SELECT lock_seat()
UPDATE seat SET taken = true WHERE id = 1
COMMIT
INSERT INTO bid VALUES (1, now() + '4 s')
INSERT INTO shift VALUES (clock_timestamp() + '0 s', now() + '4 s')
INSERT INTO vote VALUES (1)
INSERT INTO booking (n) SELECT 1 WHERE NOT late()
SELECT lastval()
SELECT nextval('turn')
SELECT setval('turn', CASE WHEN late() THEN 50 ELSE 10 END)
SELECT currval('turn')
SELECT nextval('turn')
SELECT go_west()
SELECT timestamptz '2020-01-01 00:00Z'::text
SET TIME ZONE 'UTC'
BEGIN
SELECT sign_out()
SELECT count(*) FROM booking WHERE false
COMMIT
SELECT fee(1)
SELECT pg_sleep(4)
\expect quiet
\counts undecidable<=20 final_state="different"
\again
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 3';
\expect regressions
\counts mismatches=1
