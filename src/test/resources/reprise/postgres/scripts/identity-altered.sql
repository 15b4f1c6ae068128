-- A replay has turned identities into defaults, and turns one back while a command alters it.
\schema
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int);
\clients 1 1
ALTER TABLE t ALTER id DROP DEFAULT
ALTER TABLE t ALTER id RESTART WITH 100
\expect consistent 42601
\counts mismatches=0 undecidable=0
