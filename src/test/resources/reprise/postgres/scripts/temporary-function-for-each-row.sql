-- An ORM's find-or-create makes, calls and drops a function for each row, under one name for all tables.
\with row-changes
\schema
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE customers (id serial PRIMARY KEY, email text UNIQUE); CREATE TABLE parcels (id serial PRIMARY KEY, cents int);
\clients 2 40
BEGIN
CREATE OR REPLACE FUNCTION pg_temp.add(OUT made customers) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO customers VALUES (DEFAULT, 'c:client-:round-:any') RETURNING * INTO made; EXCEPTION WHEN unique_violation THEN NULL; END $$
SELECT * FROM pg_temp.add()
SELECT * FROM pg_temp.add()
DROP FUNCTION IF EXISTS pg_temp.add()
COMMIT
CREATE FUNCTION pg_temp.add(OUT made parcels) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO parcels VALUES (DEFAULT, price(1 + :round)) RETURNING * INTO made; END $$
SELECT * FROM pg_temp.add()
DROP FUNCTION pg_temp.add()
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=80
