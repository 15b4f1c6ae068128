-- With no control, a verdict of regressions says that nothing has checked it.
\schema
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 1 1
SELECT price(1)
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT 9';
\expect regressions
\says
The control server is not set up
