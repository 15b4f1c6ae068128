-- None of these is in doubt: a handler that raises a cancel again, a repeated ADD COLUMN, and an insert ahead of a savepoint that is rolled back.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), price int);
CREATE TABLE label (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
INSERT INTO label VALUES (1);
CREATE TABLE tag (id int PRIMARY KEY);
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION price() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN fee(); EXCEPTION WHEN query_canceled THEN RAISE; WHEN OTHERS THEN RETURN 0; END $$;
\clients 1 1
SELECT price()
BEGIN
INSERT INTO parcel (id, price) VALUES (1, 5)
SAVEPOINT s
INSERT INTO tag VALUES (1)
ROLLBACK TO s
COMMIT
UPDATE parcel SET price = 6 WHERE id = 1
SELECT * FROM parcel WHERE id = 1
ALTER TABLE label ADD COLUMN IF NOT EXISTS token uuid
SELECT id + fee() FROM label
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2';
\expect regressions
\counts mismatches=2
