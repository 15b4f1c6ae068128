\schema
CREATE TABLE t (id int PRIMARY KEY, at timestamptz, luck float8);
\clients 1 1
PREPARE add (int, timestamptz, float8) AS INSERT INTO t VALUES ($1, $2, $3)
EXECUTE add (1, now(), 0)
SELECT at FROM t
EXECUTE add (2, NULL, random())
SELECT luck FROM t
\expect consistent|inconclusive
