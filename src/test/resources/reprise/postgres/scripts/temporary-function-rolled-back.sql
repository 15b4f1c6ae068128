-- After a rollback the earlier version runs, and an overload replaces nothing. Both use chance.
\schema
CREATE TABLE a (n float); CREATE TABLE b (n float); CREATE TABLE c (n float);
\clients 1 1
CREATE FUNCTION pg_temp.f() RETURNS void LANGUAGE sql AS 'INSERT INTO a VALUES (random())'
BEGIN
CREATE OR REPLACE FUNCTION pg_temp.f() RETURNS void LANGUAGE sql AS 'SELECT'
ROLLBACK
SELECT pg_temp.f()
CREATE FUNCTION pg_temp.g() RETURNS void LANGUAGE sql AS 'INSERT INTO b VALUES (random())'
BEGIN
SAVEPOINT s
CREATE OR REPLACE FUNCTION pg_temp.g() RETURNS void LANGUAGE sql AS 'SELECT'
ROLLBACK TO s
SELECT pg_temp.g()
COMMIT
CREATE FUNCTION pg_temp.h() RETURNS void LANGUAGE sql AS 'INSERT INTO c VALUES (random())'
CREATE FUNCTION pg_temp.h(int) RETURNS void LANGUAGE sql AS 'SELECT'
SELECT pg_temp.h()
TABLE a
TABLE b
TABLE c
\expect quiet
\counts undecidable=3 final_state="different"
