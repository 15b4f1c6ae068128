\schema
CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE DOMAIN stamp AS timestamptz DEFAULT now(); CREATE TABLE d (id int, at stamp);
\clients 1 1
INSERT INTO d (id) VALUES (1) RETURNING at
SELECT x.current_date FROM (SELECT current_date) x
SELECT row_to_json(x) FROM (SELECT current_timestamp, transaction_timestamp()) x
SELECT 't'::regclass::int
\expect consistent|inconclusive
