-- A queue makes sure of its tables at each start. They are there, so its dynamic SQL does not run.
\with row-changes
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE queues (name text PRIMARY KEY); CREATE TABLE jobs (id uuid PRIMARY KEY);
CREATE FUNCTION create_queue(wanted text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO queues VALUES (wanted) ON CONFLICT DO NOTHING;
  IF FOUND THEN EXECUTE format('CREATE TABLE %I (LIKE jobs)', wanted); END IF;
END $$;
SELECT create_queue('mail');
\clients 1 1
SELECT create_queue('mail')
DO $$ BEGIN CREATE TABLE IF NOT EXISTS queues (name text); END $$
INSERT INTO jobs VALUES (coalesce(gen_random_uuid()))
SELECT price(count(*)::int) FROM jobs
\accept
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=1
