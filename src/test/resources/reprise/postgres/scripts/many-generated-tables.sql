-- The stop reads generated values from many tables, which have different numbers of them.
\schema
CREATE TABLE a (id serial PRIMARY KEY); CREATE TABLE b (id serial PRIMARY KEY); CREATE TABLE c (id serial PRIMARY KEY);
CREATE TABLE d (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid());
CREATE TABLE e (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), luck float8 DEFAULT random());
CREATE TABLE f (id serial PRIMARY KEY);
\clients 1 1
INSERT INTO a DEFAULT VALUES
INSERT INTO b DEFAULT VALUES
INSERT INTO c DEFAULT VALUES
INSERT INTO d DEFAULT VALUES
INSERT INTO e DEFAULT VALUES
INSERT INTO f DEFAULT VALUES
SELECT * FROM a, b, c, d, e, f
\expect consistent
