-- A concurrent build that fails leaves its index behind, and a replay never had that.
\schema
CREATE TABLE member (id int PRIMARY KEY, email text); INSERT INTO member VALUES (1, 'a'), (2, 'a');
\clients 1 1
CREATE UNIQUE INDEX CONCURRENTLY one_email ON member (email)
DROP INDEX one_email
\expect inconclusive 23505
\counts mismatches=0 undecidable=2
