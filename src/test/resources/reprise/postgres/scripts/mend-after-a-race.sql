-- A write that raced shows by its result that it did the same. So what follows it is still compared.
\with row-changes
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE t (id int PRIMARY KEY, kg int, cents int, at timestamptz); INSERT INTO t VALUES (1, 1), (2, 1);
\clients 1 1
@other BEGIN; UPDATE t SET kg = 2
UPDATE t SET kg = kg + 1 WHERE kg > 0 &
@other SELECT pg_sleep(0.5)
@other COMMIT
UPDATE t SET cents = price(kg), at = coalesce(clock_timestamp()) WHERE id = 1
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\shows
it wrote cents = 9 for production's 6
wrote while another session changed rows that it had read and not locked
