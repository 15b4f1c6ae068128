-- No word shows the clock, and the control matches production, as it may by luck. The changed
-- function stands for the luck that the test server did not have.
\with control
\schema
CREATE FUNCTION coin(timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION ask(q text, OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE reverse(q) INTO n; END $$;
\clients 1 1
SELECT ask('))(pmatsemit_kcolc(nioc TCELES')
\test
CREATE OR REPLACE FUNCTION coin(timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 0';
\expect inconclusive
\counts mismatches=0 undecidable=1
