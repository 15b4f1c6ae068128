-- What no restore repeats is found by comparing catalogs and rows, and named. It excuses only what can meet it.
\schema
CREATE TABLE counter (n int); INSERT INTO counter VALUES (7);
CREATE FUNCTION pg_catalog.serial_number() RETURNS int LANGUAGE sql AS 'SELECT n FROM public.counter';
CREATE TYPE wrapped AS (page xml); CREATE TABLE archive (id int, it wrapped); INSERT INTO archive VALUES (1, ROW(E'\n\n\n<b/>'::xml));
CREATE VIEW pages AS TABLE archive; CREATE TABLE size (chars int);
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
\clients 1 1
TABLE pages
INSERT INTO archive VALUES (2)
SELECT fee()
INSERT INTO size SELECT length(it::text) FROM archive WHERE id = 1
TABLE size
SELECT serial_number()
\expect inconclusive
\counts mismatches=3
\says
the routine pg_catalog.serial_number()
some values in public.archive
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=4
