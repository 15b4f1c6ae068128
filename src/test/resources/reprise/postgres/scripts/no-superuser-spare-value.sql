-- A client's lastval may show a spare value, from a sequence that the client does not own.
\with no-superuser
\schema
CREATE TABLE t (id serial PRIMARY KEY, v int UNIQUE); CREATE TABLE cached (id int GENERATED ALWAYS AS IDENTITY (CACHE 5), v int);
\clients 1 1
INSERT INTO t (v) VALUES (1)
SELECT currval('t_id_seq'), lastval()
INSERT INTO t (v) VALUES (1)
SELECT currval('t_id_seq')
SELECT lastval()
INSERT INTO t (v) VALUES (2)
INSERT INTO cached (v) VALUES (1)
SELECT lastval()
SELECT currval('t_id_seq')
\expect inconclusive 23505
\counts mismatches=0
