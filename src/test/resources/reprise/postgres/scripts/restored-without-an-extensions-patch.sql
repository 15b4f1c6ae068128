-- A site has added a function to an extension. No dump has it, and the restore says so on any version of the server.
\schema
CREATE EXTENSION unaccent; COMMIT;
CREATE FUNCTION slug(text) RETURNS text LANGUAGE sql AS 'SELECT lower($1)'; ALTER EXTENSION unaccent ADD FUNCTION slug(text);
\clients 1 1
SELECT slug('A')
\expect inconclusive
\counts mismatches=1
\says
slug
