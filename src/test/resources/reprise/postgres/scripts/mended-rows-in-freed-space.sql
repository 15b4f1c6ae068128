-- A log with no key gets new rows far from its end, a few or thousands at a time. They are found and compared there.
\with row-changes
\schema
CREATE TABLE log (n int, luck float, filler text);
INSERT INTO log SELECT n, 0, repeat('x', 200) FROM generate_series(1, 12000) n;
CREATE FUNCTION kept(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
\clients 1 1
DELETE FROM log WHERE n < 3000
VACUUM log
INSERT INTO log VALUES (kept(-1), random()), (-2, random())
INSERT INTO log SELECT -n, random() FROM generate_series(11, 5000) n
SELECT count(*), sum(luck::numeric) FROM log
\expect quiet
\counts undecidable=2
\again
\test
CREATE OR REPLACE FUNCTION kept(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 7; END'
\expect regressions
\counts mismatches=1
