-- No result shows the value that a block gives setval.
\schema
CREATE SEQUENCE s;
CREATE FUNCTION floor_id() RETURNS int LANGUAGE sql AS 'SELECT 500';
\clients 1 1
DO $$ BEGIN PERFORM setval('s', floor_id()); END $$
\test
CREATE OR REPLACE FUNCTION floor_id() RETURNS int LANGUAGE sql AS 'SELECT 5'
\expect inconclusive
\counts mismatches=0 undecidable=1
\shows
does to sequences, and it uses the changed floor_id
