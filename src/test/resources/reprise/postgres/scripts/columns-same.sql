-- Columns whose types have other OIDs after a restore, or that a stand-in gives, or that change as they did in production.
\schema
CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE pair AS (a int, b mood); CREATE DOMAIN small AS int; CREATE EXTENSION citext; CREATE SEQUENCE s;
CREATE TABLE t (m mood, ms mood[], p pair, d small, c citext); INSERT INTO t VALUES ('sad', '{sad}', (1, 'sad'), 1, 'A');
CREATE VIEW v AS SELECT now(), current_timestamp; CREATE TABLE names (a int);
\clients 1 9 binaryTransfer=false
SELECT * FROM t
SELECT t, ARRAY[t] FROM t
SELECT * FROM v
SELECT :round * 1, 1000000000:round, :round.5
SELECT 214748364:round
SELECT now(), current_date, localtimestamp(2)::text, current_time, nextval('s')
CREATE TYPE late AS ENUM ('a')
SELECT 'a'::late, ARRAY['a'::late]
DROP TYPE late
ALTER TABLE names RENAME a TO b
SELECT * FROM names
ALTER TABLE names RENAME b TO a
SELECT * FROM names
UPDATE t SET m = 'sad' RETURNING *
SELECT FROM t
\clients 1 9 preferQueryMode=simple
SELECT * FROM t
SELECT t, ARRAY[t] FROM t
SELECT * FROM v
SELECT :round * 1, 1000000000:round, :round.5
SELECT 214748364:round
SELECT now(), current_date, localtimestamp(2)::text, current_time, nextval('s')
CREATE TYPE late AS ENUM ('a')
SELECT 'a'::late, ARRAY['a'::late]
DROP TYPE late
ALTER TABLE names RENAME a TO b
SELECT * FROM names
ALTER TABLE names RENAME b TO a
SELECT * FROM names
UPDATE t SET m = 'sad' RETURNING *
SELECT FROM t
\expect consistent 0A000
