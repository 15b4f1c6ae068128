-- What no restore repeats is found by comparing catalogs and rows, and named.
\schema
CREATE FUNCTION pg_catalog.serial_number() RETURNS int LANGUAGE sql AS 'SELECT 7';
CREATE TYPE wrapped AS (page xml); CREATE TABLE archive (id int, it wrapped); INSERT INTO archive VALUES (1, ROW(E'\n\n\n<b/>'::xml));
\clients 1 1
SELECT serial_number()
TABLE archive
\expect inconclusive
\says
the routine pg_catalog.serial_number()
some values in public.archive
