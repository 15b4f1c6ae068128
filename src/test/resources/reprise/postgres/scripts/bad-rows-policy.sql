-- A policy fails on a row that production never came to.
\servers
CREATE ROLE screened
\schema
CREATE TABLE t (id int PRIMARY KEY, s text); INSERT INTO t SELECT i, CASE i WHEN 20 THEN 'x' ELSE '1' END FROM generate_series(1, 20) i;
ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (s::int = 1); GRANT USAGE ON SCHEMA public TO screened; GRANT SELECT ON t TO screened;
\clients 1 1
SET ROLE screened
SELECT EXISTS (SELECT FROM t)
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive
\counts mismatches=0 undecidable=1
