-- A routine truncates a table and fills it by chance. A later read of another table is still judged.
\with row-changes
\schema
CREATE TABLE stage (id int);
CREATE TABLE tariff (cents int);
INSERT INTO tariff VALUES (5);
CREATE FUNCTION reload() RETURNS void LANGUAGE plpgsql AS $$ BEGIN TRUNCATE stage; INSERT INTO stage SELECT random() * 1e9; END $$;
CREATE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
\clients 1 1
SELECT reload()
TABLE stage
SELECT shown(cents) FROM tariff
\expect quiet
\counts undecidable<=1 final_state=.*
\again
\test
CREATE OR REPLACE FUNCTION shown(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
\expect regressions
