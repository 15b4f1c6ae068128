-- An open insert past the gateways holds its foreign key's lock on a row, which a lone client skips.
\with row-changes
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
CREATE TABLE note (job int PRIMARY KEY REFERENCES jobs);
\clients 1 1
@direct BEGIN
@direct INSERT INTO note VALUES (1)
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
@direct COMMIT
\expect quiet
\counts undecidable=1
\shows
skips or tests locks that other sessions hold
