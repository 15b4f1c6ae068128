-- A lock past the gateways fails a lone client's NOWAIT, which a replay repeats by force.
\schema
CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2);
\clients 1 1
@direct BEGIN
@direct SELECT FROM jobs WHERE id = 1 FOR UPDATE
SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE NOWAIT
@direct ROLLBACK
\expect quiet 55P03
\counts undecidable<=1
