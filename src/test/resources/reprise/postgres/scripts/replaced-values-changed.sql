-- Each change alters values that a replay replaces by production's, or a function that it stands in for.
\servers
CREATE ROLE heir
\schema
CREATE TABLE prefix (id int PRIMARY KEY, code text); INSERT INTO prefix VALUES (1, 'EU');
CREATE FUNCTION signed() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user || random()';
CREATE FUNCTION coded() RETURNS text LANGUAGE sql AS 'SELECT concat((SELECT code FROM prefix WHERE id = 1), random())';
CREATE TABLE t (id int PRIMARY KEY, a text DEFAULT signed(), b text DEFAULT coded(), c text DEFAULT uuid_send(gen_random_uuid())::text);
CREATE TABLE started (id serial); CREATE TABLE owned (id serial); INSERT INTO owned DEFAULT VALUES;
\clients 1 1
INSERT INTO t (id) VALUES (1)
TRUNCATE started, owned RESTART IDENTITY
INSERT INTO started DEFAULT VALUES RETURNING id
INSERT INTO owned DEFAULT VALUES RETURNING id
\test
ALTER FUNCTION signed OWNER TO heir; ALTER TABLE prefix ENABLE ROW LEVEL SECURITY;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET bytea_output = escape', current_database()); END $$;
ALTER SEQUENCE started_id_seq START 1000; ALTER SEQUENCE owned_id_seq OWNED BY NONE;
CREATE FUNCTION public.now() RETURNS timestamptz RETURN timestamptz '2000-01-01'
\expect inconclusive
\counts mismatches=0
\says
public.t.a, public.t.b, public.t.c
public.started_id_seq
public.owned_id_seq
a search path may now lead to public.now()
