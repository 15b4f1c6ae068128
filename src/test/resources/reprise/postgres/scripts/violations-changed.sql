-- Each request fails with production's SQLSTATE, and for another reason that its client can see.
\schema
CREATE TABLE u (id int PRIMARY KEY, email text CONSTRAINT taken UNIQUE); INSERT INTO u VALUES (1, 'a');
CREATE TABLE v (a text, b text NOT NULL); CREATE TABLE w (n int CHECK (n > 0));
CREATE FUNCTION asserts() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ASSERT false, 'no funds'; END $$;
CREATE FUNCTION names() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE check_violation USING CONSTRAINT = 'a'; END $$;
CREATE FUNCTION share(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1 / $1; END $$;
\clients 1 1
INSERT INTO u VALUES (2, 'a')
INSERT INTO v VALUES (NULL, NULL)
INSERT INTO w VALUES (0)
SELECT asserts()
SELECT names()
SELECT share(0)
\test
ALTER TABLE u RENAME CONSTRAINT taken TO used; ALTER TABLE v ALTER a SET NOT NULL;
CREATE OR REPLACE FUNCTION asserts() RETURNS int LANGUAGE plpgsql AS $$ BEGIN ASSERT false, 'closed'; END $$;
CREATE OR REPLACE FUNCTION names() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE check_violation USING CONSTRAINT = 'b'; END $$;
CREATE OR REPLACE FUNCTION share(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE division_by_zero USING MESSAGE = 'nobody'; END $$;
\expect regressions 23505 23502 23514 P0004 22012
\counts mismatches=5 undecidable=0
