-- The test database has another name. Only a string that the server reads as a name is one.
\schema
CREATE TABLE t (id serial PRIMARY KEY, note text); CREATE SEQUENCE s;
CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM postgres.public.t';
CREATE FUNCTION dynamic() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DELETE FROM postgres.public.t WHERE id = 0'; END $$;
\clients 1 1 preferQueryMode=simple
INSERT INTO postgres.public.t (note) VALUES ('postgres.public.t')
SELECT postgres.public.t.note, postgres.public.total() FROM "postgres".public.t
SELECT dynamic()
SELECT nextval('postgres.public.s'), 'postgres.public.t'::regclass::text
SELECT has_database_privilege('postgres', 'connect'), has_database_privilege(user, 'postgres', 'create')
\expect consistent
