-- No result shows these settings, but clients are told them. This driver sets its own time zone.
\servers
CREATE ROLE promoted_r LOGIN PASSWORD 'x'
\schema
GRANT USAGE ON SCHEMA public TO promoted_r;
CREATE TABLE people (id int, timezone text);
CREATE FUNCTION enter() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE FUNCTION label() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE FUNCTION move() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
\clients 1 1 user=promoted_r password=x
SELECT enter(), label()
\test
ALTER ROLE promoted_r SUPERUSER;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %1$I SET IntervalStyle = iso_8601; ALTER DATABASE %1$I SET timezone = ''Asia/Tokyo''', current_database()); END $$;
CREATE OR REPLACE FUNCTION enter() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET TIME ZONE 'Europe/Oslo'; RETURN 1; END $$;
CREATE OR REPLACE FUNCTION label() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('application_name', 'x', false); RETURN 1; END $$;
CREATE OR REPLACE FUNCTION move() RETURNS int LANGUAGE plpgsql SET timezone = 'UTC' AS $$ BEGIN UPDATE people SET timezone = 'UTC'; RETURN 1; END $$;
\expect inconclusive
\counts mismatches=0 undecidable=0
\says
as they log in: IntervalStyle is 'iso_8601' and was 'postgres', is_superuser of promoted_r is on
such as the time zone: enter, label;
