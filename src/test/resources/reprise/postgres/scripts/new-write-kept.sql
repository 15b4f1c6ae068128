-- A query that may meet a bad row runs in a savepoint, which must not undo a function's new write.
\schema
CREATE TABLE wallet (id int PRIMARY KEY, cents int); INSERT INTO wallet VALUES (1, 10), (2, 20);
CREATE TABLE fee (wallet int, cents int);
CREATE FUNCTION balance(w int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT cents FROM wallet WHERE id = w); END $$;
\clients 1 1
BEGIN
SELECT id, balance(id) FROM wallet WHERE cents * 2 > 0 ORDER BY id
COMMIT
SELECT count(*) FROM fee
\test
CREATE OR REPLACE FUNCTION balance(w int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO fee VALUES (w, 1); RETURN (SELECT cents FROM wallet WHERE id = w); END $$;
\expect regressions
\counts mismatches=1 final_state="different"
