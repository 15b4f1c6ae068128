\schema
CREATE EXTENSION unaccent;
CREATE TABLE log (id serial PRIMARY KEY, what text, tx bigint DEFAULT txid_current(), pid int DEFAULT pg_backend_pid());
\clients 2 3
INSERT INTO log (what) VALUES (unaccent('café'))
SELECT * FROM log
\expect consistent
