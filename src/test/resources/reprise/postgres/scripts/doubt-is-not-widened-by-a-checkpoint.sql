-- A command that is not replayed cannot reach this query, so its clock still excuses only its own column.
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
\clients 1 1
CHECKPOINT
SELECT price(10), clock_timestamp()
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\again
\expect quiet
\counts undecidable<=2
