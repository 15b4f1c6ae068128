-- A function begins to lock rows, which no read-only transaction may, however it became one.
\schema
CREATE TABLE wallet (id int PRIMARY KEY, cents int); INSERT INTO wallet VALUES (1, 10);
CREATE FUNCTION balance(int) RETURNS int LANGUAGE sql AS 'SELECT cents FROM wallet WHERE id = $1';
\clients 1 1
BEGIN READ ONLY
SELECT balance(1)
ROLLBACK
BEGIN
UPDATE wallet SET cents = 11
SELECT balance(1)
SET TRANSACTION READ ONLY
SELECT balance(1)
ROLLBACK
START TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY
SELECT 1
COMMIT AND CHAIN
SELECT balance(1)
ROLLBACK
SET default_transaction_read_only = on
BEGIN
SELECT balance(1)
ROLLBACK
BEGIN READ WRITE
SELECT balance(1)
COMMIT
BEGIN
SET transaction_read_only = off
SELECT balance(1)
INSERT INTO wallet VALUES (1, 0)
ROLLBACK
\test
CREATE OR REPLACE FUNCTION balance(int) RETURNS int LANGUAGE sql AS 'SELECT cents FROM wallet WHERE id = $1 FOR SHARE';
\expect regressions 23505
\counts mismatches=4 undecidable=0
