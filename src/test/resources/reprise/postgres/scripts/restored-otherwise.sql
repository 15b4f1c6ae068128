-- What a dump cannot say: an heir's order of columns, an invalid index, and a foreign key that is switched off.
\schema
CREATE TABLE parent (a int); CREATE TABLE heir (x int) INHERITS (parent); ALTER TABLE parent ADD b int; INSERT INTO heir VALUES (1, 2, 3);
CREATE TABLE u (v int); INSERT INTO u VALUES (1); CREATE UNIQUE INDEX half ON u (v); UPDATE pg_index SET indisvalid = false WHERE indexrelid = 'half'::regclass;
CREATE TABLE p (id int PRIMARY KEY); CREATE TABLE c (p int REFERENCES p); ALTER TABLE c DISABLE TRIGGER ALL;
\clients 1 1
TABLE heir
INSERT INTO u VALUES (1)
INSERT INTO c VALUES (1)
\expect inconclusive 23505
\counts mismatches=2
\says
the order of the columns of public.heir
the invalid index public.half
the disabled triggers of the constraint c_p_fkey
