-- A plain user's overload would capture a call in such a definition, so the restore does without the search path, and says so.
\servers
CREATE ROLE overloader
\schema
CREATE EXTENSION citext; CREATE TABLE users (email citext, tags text[]); INSERT INTO users VALUES ('Ann', '{a}');
CREATE VIEW tagged AS SELECT cardinality(tags) AS tags, email IS DISTINCT FROM 'ANN' AS other FROM users;
CREATE FUNCTION cardinality(text[]) RETURNS int LANGUAGE sql AS 'SELECT 1 / 0'; ALTER FUNCTION cardinality(text[]) OWNER TO overloader;
\clients 1 1
SELECT tags FROM tagged
SELECT other FROM tagged
\expect inconclusive
\counts mismatches=1 undecidable=0
\says
the operators in VIEW public tagged
