-- Neither catalog shows the index that turns the second session's row away.
\schema
CREATE TABLE scan (id int PRIMARY KEY, code text);
\clients 1 1
@b SELECT 1
CREATE UNIQUE INDEX once ON scan (code)
SELECT pg_sleep(0.5)
INSERT INTO scan VALUES (1, 'x')
@b INSERT INTO scan VALUES (2, 'x')
@b DROP INDEX once
\expect consistent 23505
