-- Chance gets into payloads directly, through a variable, and through a row that is mended.
\with row-changes
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE tokens (id uuid PRIMARY KEY);
CREATE FUNCTION wake() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('work', '{"r":' || random()::text || '}'); RETURN NULL; END $$;
CREATE TRIGGER wake AFTER INSERT ON jobs EXECUTE FUNCTION wake();
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('tokens', NEW.id::text); RETURN NULL; END $$;
CREATE TRIGGER tell AFTER INSERT ON tokens FOR EACH ROW EXECUTE FUNCTION tell();
CREATE FUNCTION tick() RETURNS void LANGUAGE plpgsql AS $$ DECLARE at text := clock_timestamp(); BEGIN PERFORM pg_notify('ticks', at); END $$;
\clients 1 1
LISTEN work
LISTEN tokens
LISTEN ticks
LISTEN prices
INSERT INTO jobs VALUES (1)
INSERT INTO jobs VALUES (2) RETURNING price(id)
INSERT INTO tokens VALUES (coalesce(gen_random_uuid()))
SELECT tick()
SELECT pg_notify('prices', price(4)::text)
SELECT pg_sleep(1.5)
\accept
\expect consistent
\says
Nondeterministic payloads were not compared, on these channels: ticks, tokens, work.
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=1
\again
\accept
\test
ALTER TABLE jobs DISABLE TRIGGER wake
\expect inconclusive
\says
2 of the 2 notifications that production's sessions got on the channel work were not sent
