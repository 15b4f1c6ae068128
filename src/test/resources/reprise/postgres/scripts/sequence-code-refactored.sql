-- Changed code that draws as often as production's did is no finding, whatever the order of the draws.
\schema
CREATE TABLE t (id serial PRIMARY KEY, n int);
CREATE FUNCTION add(v int) RETURNS int LANGUAGE sql AS 'INSERT INTO t (n) VALUES (v) RETURNING id';
\clients 4 20
SELECT add(:round)
\test
CREATE OR REPLACE FUNCTION add(v int) RETURNS int LANGUAGE sql AS 'INSERT INTO t (n) VALUES (v + 0) RETURNING id'
\expect consistent
