-- Version 18 has its own uuidv7 and system_user, so the same commands define other things. No request meets them.
\schema
CREATE FUNCTION uuidv7() RETURNS uuid LANGUAGE sql RETURN '00000000-0000-7000-8000-000000000000'::uuid;
CREATE TABLE login (id int PRIMARY KEY, system_user_id int, "system_user" text);
\clients 1 1
CREATE TABLE ticket (id uuid DEFAULT uuidv7(), n int)
CREATE VIEW who AS SELECT id, system_user FROM login
CREATE VIEW plain AS SELECT id, system_user_id FROM login
\expect inconclusive
\counts mismatches=0
\shows
the table public.ticket, as a schema change left it
the rule _RETURN of public.who, as a schema change left it
