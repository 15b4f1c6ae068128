-- A float's 0 and -0 are equal, so a write that keeps one of them keeps whichever it meets first or last.
\schema
CREATE TABLE reading (id int PRIMARY KEY, v float8); INSERT INTO reading VALUES (2, '-0'), (1, 0);
CREATE TABLE high (v float8); CREATE TABLE low (v float8); INSERT INTO low VALUES (1);
CREATE TABLE kinds (v float8); CREATE TABLE grouped (v float8);
CREATE FUNCTION gather() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO grouped SELECT v FROM reading GROUP BY v; END $$;
\clients 1 1
INSERT INTO high SELECT max(v) FROM reading
UPDATE low SET v = (SELECT min(v) FROM reading)
INSERT INTO kinds SELECT DISTINCT v FROM reading
SELECT gather()
SELECT v FROM high
SELECT v FROM low
SELECT v FROM kinds
SELECT v FROM grouped
\test
CLUSTER reading USING reading_pkey
\expect inconclusive
\counts mismatches=0 undecidable=4
