-- A read-only transaction may draw from a temporary sequence, and goes on afterwards.
\schema
CREATE TABLE note (id int PRIMARY KEY);
\clients 1 1
CREATE TEMP SEQUENCE line_number
BEGIN READ ONLY
SELECT nextval('line_number')
SELECT count(*) FROM note
ROLLBACK
\expect consistent
