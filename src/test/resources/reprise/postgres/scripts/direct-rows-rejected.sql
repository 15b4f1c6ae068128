-- What follows from rows that could not be applied is no regression. What came before them is one.
\with row-changes
\schema
CREATE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE parcel (id int PRIMARY KEY, kg int); CREATE TABLE log (n int);
\clients 1 1
SELECT price(), count(*) FROM parcel
@direct WITH noted AS (INSERT INTO log VALUES (1)) INSERT INTO parcel VALUES (1, 50)
TABLE parcel
\test
ALTER TABLE parcel ADD CONSTRAINT light CHECK (kg < 10)
\expect inconclusive
\counts mismatches=0 undecidable=1
\says
could not be applied to public.parcel
\again
\test
ALTER TABLE parcel ADD CONSTRAINT light CHECK (kg < 10);
CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 2'
\expect regressions
\counts mismatches=1 undecidable=1
