\schema
CREATE TABLE t (id serial PRIMARY KEY, v int, at timestamptz DEFAULT now());
\clients 1 2
BEGIN
CREATE TEMP TABLE staging (LIKE t INCLUDING DEFAULTS) ON COMMIT DROP
INSERT INTO staging (v) VALUES (:any)
INSERT INTO t SELECT * FROM staging
COMMIT
SELECT * FROM t
\expect consistent|inconclusive
