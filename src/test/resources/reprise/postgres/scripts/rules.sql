\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE t_log (id serial PRIMARY KEY, v int, at timestamptz DEFAULT now());
CREATE RULE log AS ON UPDATE TO t DO ALSO INSERT INTO t_log (v) VALUES (NEW.v);
\clients 1 3
UPDATE t SET v = v + 1 WHERE id = :any
SELECT * FROM t_log
\expect consistent|inconclusive
