-- A default that was set in the capture reaches the sessions that log in afterwards.
\schema
CREATE TABLE item (id int PRIMARY KEY, price float8); INSERT INTO item VALUES (1, 1.23456789);
\clients 1 1
ALTER ROLE postgres SET bytea_output = escape
\clients 1 1
SELECT 'a'::bytea::text FROM item
ALTER ROLE postgres RESET bytea_output
\expect inconclusive
\counts mismatches=0 undecidable=3
\says
undecidable
