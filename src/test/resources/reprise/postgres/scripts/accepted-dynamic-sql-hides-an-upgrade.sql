-- Version 18 computes this quarter otherwise than 15. Accepting what chance does to dynamic SQL does not cover that.
\schema
CREATE TABLE risk (id int PRIMARY KEY, late interval);
INSERT INTO risk VALUES (1, '-5 months');
CREATE FUNCTION report(what text) RETURNS text LANGUAGE plpgsql AS 'DECLARE r text; BEGIN EXECUTE ''SELECT '' || what || '' FROM risk'' INTO r; RETURN r; END';
\clients 1 1
SELECT report('extract(quarter FROM late)')
\expect inconclusive
\shows
gives another result, where PostgreSQL is
