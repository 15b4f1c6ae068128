-- The order is published while readers stay open. They go on to read, to write, to fail or to leave.
\with row-changes segments same-version
\schema
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE notes (id int PRIMARY KEY, body text);
INSERT INTO accounts SELECT n, 100 FROM generate_series(1, 9) n;
\clients 1 1
@report BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY
@report SELECT count(*) FROM notes
@cursor BEGIN
@cursor SET LOCAL timezone = 'Asia/Tokyo'
@cursor DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id
@cursor FETCH 2 FROM c
@writer BEGIN
@writer SELECT balance FROM accounts WHERE id = 1
@loser BEGIN ISOLATION LEVEL REPEATABLE READ
@loser SELECT balance FROM accounts WHERE id = 2
@leaver BEGIN
@leaver SELECT balance FROM accounts WHERE id = 3
@unused BEGIN
UPDATE accounts SET balance = balance + 1
ORDERED
@report SELECT sum(balance) FROM accounts
@cursor FETCH 2 FROM c
@cursor SELECT timestamptz '2000-01-01 00:00+00'::text
@writer SELECT balance FROM accounts WHERE id = 1
UPDATE accounts SET balance = balance * 2
INSERT INTO notes VALUES (1, 'late')
ORDERED
@report SELECT sum(balance), (SELECT count(*) FROM notes) FROM accounts
@report COMMIT
@cursor COMMIT
@writer UPDATE accounts SET balance = balance - 7 WHERE id = 1 RETURNING balance
@writer COMMIT
@loser UPDATE accounts SET balance = 0 WHERE id = 2
@loser ROLLBACK
@unused SELECT sum(balance) FROM accounts
@unused COMMIT
SELECT id, balance FROM accounts ORDER BY id
\expect quiet 40001
\counts undecidable<=2
\again
\test
CREATE FUNCTION fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.balance := NEW.balance - 1; RETURN NEW; END';
CREATE TRIGGER fee BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION fee()
\expect regressions 40001
