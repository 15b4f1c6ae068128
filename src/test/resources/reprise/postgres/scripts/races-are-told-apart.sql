-- One race is always lost. That neither keeps another from being settled, nor widens a clock's doubt.
\schema
CREATE FUNCTION fee(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n';
CREATE TABLE scan (id int PRIMARY KEY, n int); INSERT INTO scan VALUES (1, 0), (2, 0);
CREATE TABLE parcel (id int PRIMARY KEY, n int); INSERT INTO parcel TABLE scan;
\clients 1 1
@other BEGIN; UPDATE scan SET n = 1 WHERE id = 1; INSERT INTO scan VALUES (3, 0)
UPDATE scan SET n = n + 1 WHERE n < 5 &
@other SELECT pg_sleep(0.5)
@other COMMIT
SELECT sum(n), clock_timestamp() FROM scan
@other BEGIN; UPDATE parcel SET n = 1 WHERE id = 1
UPDATE parcel SET n = n + 1 WHERE id IN (SELECT id FROM parcel WHERE n < 5) &
@other SELECT pg_sleep(0.5)
@other COMMIT
SELECT fee(sum(n)), clock_timestamp() FROM parcel
\expect inconclusive
\counts mismatches=0
\again
\test
CREATE OR REPLACE FUNCTION fee(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n + 1000'
\expect regressions
\counts mismatches=1
