-- A policy turns away a serial value. No probe shows it, and a replay's spare one passes.
\servers
CREATE ROLE policed
\schema
CREATE TABLE t (id serial); ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY high ON t USING (id > 100);
GRANT USAGE ON SCHEMA public TO policed; GRANT ALL ON t, t_id_seq TO policed;
\clients 1 1
SET ROLE policed
INSERT INTO t DEFAULT VALUES
\expect inconclusive 42501
\counts mismatches=0
