-- Rows with no key are found in few scans, also those that are equal or that the same job wrote.
\with row-changes
\schema
CREATE TABLE reading (meter int, kwh int, doc json, note text COLLATE "POSIX"); ALTER TABLE reading REPLICA IDENTITY FULL;
INSERT INTO reading SELECT nullif(g / 2, 0), 0, '{}' FROM generate_series(0, 20000) g;
CREATE TABLE counter (n int); ALTER TABLE counter REPLICA IDENTITY FULL; INSERT INTO counter VALUES (0);
\clients 1 1
@direct UPDATE reading SET kwh = 1 WHERE meter <= 5000 OR meter IS NULL
SELECT sum(kwh) FROM reading
@direct BEGIN; INSERT INTO reading SELECT -g FROM generate_series(1, 500) g; UPDATE reading SET note = 'new' WHERE meter < 0
@direct DO $$ BEGIN FOR i IN 1..300 LOOP UPDATE counter SET n = (n + 1) % 7; END LOOP; END $$
@direct DELETE FROM reading WHERE meter % 100 = 0; COMMIT
SELECT count(note), (TABLE counter) FROM reading
\expect inconclusive
\says
2 parts are untested and not accepted (such as the writes to public.
\again
\accept
\expect consistent
\counts undecidable=0
