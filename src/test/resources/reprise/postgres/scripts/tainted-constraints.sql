-- The database's name differs in a replay, and so do the values that constraints then judge.
\schema
CREATE FUNCTION differs() RETURNS int LANGUAGE sql AS $$ SELECT (current_database() <> 'postgres')::int $$;
CREATE TABLE spans (id int PRIMARY KEY, low int, high int, CHECK (low <= high)); INSERT INTO spans VALUES (1, 0, 10);
CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1), (2);
CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents); INSERT INTO children VALUES (1, 1);
CREATE TABLE zero (v int CHECK (v = 0)); CREATE TABLE bystander (v int); CREATE TABLE codes (code int);
\clients 1 1
UPDATE spans SET low = 9 * differs() WHERE id = 1
UPDATE spans SET high = 5 WHERE id = 1
UPDATE children SET parent = 1 + differs() WHERE id = 1
DELETE FROM parents WHERE id = 2
BEGIN
INSERT INTO bystander VALUES (1)
INSERT INTO zero VALUES (differs())
COMMIT
SELECT * FROM bystander
SELECT set_config('app.who', differs()::text, false)
SELECT current_setting('app.who')
INSERT INTO codes VALUES (1), (differs())
CREATE UNIQUE INDEX ON codes (code)
\expect inconclusive
\counts mismatches=0
