-- A mapper asks a sequence with CACHE for each key.
\schema
CREATE SEQUENCE keys CACHE 20; CREATE TABLE t (id bigint PRIMARY KEY);
\clients 4 10
SELECT nextval('keys')
INSERT INTO t VALUES (currval('keys'))
\expect consistent
