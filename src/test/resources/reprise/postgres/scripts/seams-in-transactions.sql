-- Seams fall inside transactions, and a row's queue of waiters.
\with row-changes segments same-version
\schema
CREATE TABLE accounts (id int PRIMARY KEY, owner int, balance int, note text);
CREATE TABLE entries (id serial PRIMARY KEY, account int REFERENCES accounts, amount int);
INSERT INTO accounts SELECT n, n % 3, 100, 'new' FROM generate_series(1, 9) n;
\clients 1 1
@reader BEGIN ISOLATION LEVEL REPEATABLE READ
@reader SELECT sum(balance) FROM accounts
UPDATE accounts SET balance = balance + 1 WHERE id = 2
@holder BEGIN
@holder UPDATE accounts SET balance = balance * 2 WHERE id = 1 RETURNING balance
@first UPDATE accounts SET balance = balance + 3 WHERE id = 1 RETURNING balance &
@second UPDATE accounts SET balance = balance * 5 WHERE id = 1 RETURNING balance &
INSERT INTO entries (account, amount) VALUES (2, 1), (3, 2)
SEAMS
@holder COMMIT
@first SELECT 1
@second SELECT balance FROM accounts WHERE id = 1
@reader SELECT id, balance FROM accounts ORDER BY id
@reader COMMIT
SEAMS
-- These come too late for the first choice of objects.
SELECT id, balance FROM accounts WHERE owner = 1 ORDER BY id
UPDATE accounts SET owner = 2 WHERE id = 4
SELECT id FROM accounts WHERE owner = 1 ORDER BY id
SELECT id FROM accounts WHERE owner = 2 ORDER BY id
SELECT note FROM accounts WHERE id = 4
\clients 4 40
UPDATE accounts SET balance = balance % 1000 * 2 + :client WHERE id = 1 RETURNING balance
SELECT count(*) FROM accounts WHERE owner = 2
\expect consistent
\again
\test
CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance - 1; RETURN NEW; END';
CREATE TRIGGER fee BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION fee()
\expect regressions
