-- Mending takes far longer than the client's timeouts allow, and none of that is the statement's time.
\with row-changes
\schema
CREATE FUNCTION slow_when_mended() RETURNS boolean LANGUAGE sql IMMUTABLE
  AS $$ SELECT pg_sleep(CASE current_setting('row_security') WHEN 'off' THEN 3 ELSE 0 END) IS NOT NULL $$;
CREATE TABLE t (id int PRIMARY KEY, at timestamptz CHECK (at IS NULL OR slow_when_mended()));
INSERT INTO t VALUES (1);
\clients 1 1
SET statement_timeout = '1s'
UPDATE t SET at = coalesce(clock_timestamp())
UPDATE t SET at = NULL
\expect quiet
\counts undecidable<=1
\says
mended with production's rows: 1
