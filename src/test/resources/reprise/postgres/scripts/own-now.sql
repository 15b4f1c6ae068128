-- The search path leads to the database's own now(), and a replay gives the server's.
\schema
CREATE SCHEMA frozen; CREATE FUNCTION frozen.now() RETURNS timestamptz RETURN timestamptz '2000-01-01';
\clients 1 1
SET search_path = frozen, pg_catalog
SELECT now()
\expect inconclusive
\counts mismatches=0 undecidable=1
\says
undecidable
