-- A job's rows passed their checks under its own clock and settings, and they parse alike under any.
\with row-changes
\schema
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET array_nulls = off; ALTER DATABASE %1$I SET xmloption = document', current_database()); END $$;
CREATE DOMAIN zip AS text; CREATE TYPE size AS ENUM ('s', 'l'); CREATE DOMAIN carton AS size;
CREATE TABLE depot (id carton PRIMARY KEY, code zip, stock int); INSERT INTO depot VALUES ('s', 'n/a', 5);
ALTER DOMAIN zip ADD CHECK (VALUE ~ '^[0-9]+$') NOT VALID;
CREATE TABLE closed (LIKE depot);
CREATE TABLE hold (id int PRIMARY KEY, at timestamptz CHECK (at = now()), tags text[],
  tenant text CHECK (tenant = current_setting('app.tenant')));
\clients 1 1
@direct SET app.tenant = a
@direct INSERT INTO hold VALUES (1, now(), ARRAY['a', NULL], 'a')
@direct UPDATE depot SET stock = 6
@direct INSERT INTO closed TABLE depot
SELECT at, tags[2] IS NULL, (SELECT stock FROM closed) FROM hold
UPDATE depot SET code = 'none'
INSERT INTO hold (id, at) VALUES (2, '2001-01-01')
\expect inconclusive 23514 42704
\says
3 parts are untested and not accepted (such as the writes to public.
\again
\accept
\expect consistent
\counts undecidable=0
