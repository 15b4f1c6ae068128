-- An index that a replay lacks puts no read in doubt, even of its own table.
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE parcels (id int PRIMARY KEY, kg int, code text); INSERT INTO parcels VALUES (1, 5, 'a');
\clients 1 1
CREATE INDEX CONCURRENTLY ON parcels (kg)
CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS one_code ON public.parcels USING btree (code) WHERE code <> 'x'
DROP INDEX CONCURRENTLY one_code
INSERT INTO parcels VALUES (2, 6, 'b')
SELECT price(kg) FROM parcels ORDER BY id
\accept
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=1
