-- Locks past the gateways that no SKIP LOCKED can have met leave a changed queue a regression.
\schema
CREATE TABLE jobs (id int PRIMARY KEY, done bool); INSERT INTO jobs VALUES (1), (2), (3);
\clients 1 1
@direct SELECT FROM jobs FOR UPDATE
BEGIN
SELECT id FROM jobs WHERE done IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
UPDATE jobs SET done = true WHERE id = 1
COMMIT
SELECT id FROM jobs WHERE done IS NULL ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
\test
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END';
CREATE TRIGGER keep BEFORE UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION keep()
\expect regressions
