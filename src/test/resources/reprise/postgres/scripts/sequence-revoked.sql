-- A serial column needs the right to its sequence, and an identity does not.
\servers
CREATE ROLE demoted
\schema
CREATE TABLE t (id serial); CREATE TABLE g (id int GENERATED ALWAYS AS IDENTITY); GRANT USAGE ON SCHEMA public TO demoted; GRANT ALL ON t, t_id_seq, g, g_id_seq TO demoted;
\clients 1 1
SET ROLE demoted
INSERT INTO t DEFAULT VALUES RETURNING id
INSERT INTO g DEFAULT VALUES RETURNING id
SELECT nextval('g_id_seq')
\test
REVOKE ALL ON t_id_seq, g_id_seq FROM demoted
\expect regressions
\counts mismatches=2
