-- A replay keeps both indexes. Only the writes that the unique one can reject are in doubt.
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE parcels (id int PRIMARY KEY, kg int); CREATE INDEX by_weight ON parcels (kg);
CREATE TABLE member (id int PRIMARY KEY, email text); CREATE UNIQUE INDEX one_email ON member (email);
INSERT INTO member VALUES (1, 'a');
\clients 1 1
DROP INDEX CONCURRENTLY by_weight
DROP INDEX CONCURRENTLY IF EXISTS public.one_email
INSERT INTO member VALUES (2, 'a')
INSERT INTO parcels VALUES (1, 5)
SELECT price(kg) FROM parcels
\expect quiet
\counts undecidable<=3 final_state="different"
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=1
