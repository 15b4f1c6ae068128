-- Commits pass a slow query in a replay. The second query, which finds that its rows tie, must not see them.
\schema
CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.2); RETURN $1; END';
CREATE TABLE haul (id int PRIMARY KEY, kg int); INSERT INTO haul VALUES (1, 5), (2, 5);
\clients 1 1
SELECT slowly(id) FROM haul ORDER BY kg
@other UPDATE haul SET kg = id
\test
UPDATE haul SET kg = kg WHERE id = 1
\expect consistent
