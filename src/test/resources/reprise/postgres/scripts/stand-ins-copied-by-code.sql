-- Code copies a table with an identity, and drops the original.
\schema
CREATE TABLE a (id int GENERATED ALWAYS AS IDENTITY, token uuid DEFAULT gen_random_uuid()); CREATE TABLE b (LIKE a INCLUDING ALL);
CREATE TABLE c (LIKE a INCLUDING ALL); CREATE TABLE d (LIKE a INCLUDING ALL); CREATE TABLE e (LIKE a INCLUDING ALL);
CREATE FUNCTION swap(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  CREATE TABLE new_a (LIKE a INCLUDING ALL); DROP TABLE a;
  EXECUTE 'CREATE TABLE new_b (LIKE b INCLUDING ALL); DROP TABLE b';
  EXECUTE format('CREATE TABLE %I (LIKE %I INCLUDING ALL, note text DEFAULT '';'') -- a; b', 'new_' || name, name);
  EXECUTE format('ALTER TABLE new_%s ALTER id RESTART; ALTER TABLE e ALTER id DROP IDENTITY; DROP TABLE %1$I', name);
END $$;
\clients 1 1
SELECT swap('c')
DO 'BEGIN CREATE TABLE new_d (LIKE d INCLUDING IDENTITY); END'
\expect quiet
\counts undecidable=0
