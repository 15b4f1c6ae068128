-- A replay has turned identities into defaults, so changing one may fail or succeed otherwise.
\schema
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int);
\clients 1 1
ALTER TABLE t ALTER id DROP DEFAULT
ALTER TABLE t ALTER id RESTART WITH 100
\expect inconclusive 42601
\counts mismatches=0 undecidable=3
\says
undecidable
