-- A write past the gateways holds a row that a lone client skips, and then rolls back.
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
\clients 1 1
@direct BEGIN
@direct DELETE FROM jobs WHERE id = 1
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
@direct ROLLBACK
\expect quiet
\counts undecidable=1
\shows
skips or tests locks that other sessions hold
