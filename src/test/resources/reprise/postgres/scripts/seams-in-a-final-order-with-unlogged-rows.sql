-- The raw streams may have been freed, so values that only an unlogged table's rows show are undecidable.
\with row-changes segments same-version
\schema
CREATE UNLOGGED TABLE tokens (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
CREATE TABLE users (id int PRIMARY KEY);
\clients 1 1
INSERT INTO users VALUES (1)
ORDERED
FINAL
INSERT INTO tokens (id) VALUES (1)
ORDERED
SELECT token FROM tokens WHERE id = 1
SELECT id FROM users
\expect inconclusive
\counts mismatches=0 undecidable<=2
