-- A transaction past the gateways only locks a row, which a lone client skips.
\with row-changes
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
\clients 1 1
@direct BEGIN
@direct SELECT FROM jobs WHERE id = 1 FOR UPDATE
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
@direct COMMIT
\expect quiet
\counts undecidable=1
\shows
skips or tests locks that other sessions hold
