-- A default gets production's value whatever its type and the session's settings, and a change of type casts it as on production.
\with same-version
\schema
CREATE TABLE odd (n int, blank text DEFAULT CASE WHEN random() < 0.5 THEN 'x' ELSE '' END, seals uuid[] DEFAULT ARRAY[gen_random_uuid(), NULL],
  part xml DEFAULT xmlconcat(xmlelement(name a, gen_random_uuid()), xmlelement(name b)), hour time DEFAULT clock_timestamp(),
  day date DEFAULT clock_timestamp(), local timestamp(2) DEFAULT clock_timestamp(), whole int DEFAULT random() * 100,
  cents numeric(6, 2) DEFAULT (random() * 100)::int, padded char(40) DEFAULT gen_random_uuid(), flag text DEFAULT random() < 0.5);
CREATE TABLE kinds (a text DEFAULT gen_random_uuid(), b varchar(40) DEFAULT gen_random_uuid(), c text DEFAULT clock_timestamp(), d text DEFAULT random());
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 1 8 binaryTransfer=false
SET array_nulls = off
SET xmloption = document
INSERT INTO odd (n) VALUES (price(1)), (2) RETURNING *
\clients 1 1
ALTER TABLE kinds ALTER a TYPE uuid USING a::uuid, ALTER b TYPE uuid USING b::uuid, ALTER c TYPE timestamptz USING c::timestamptz, ALTER d TYPE float8 USING d::float8
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
