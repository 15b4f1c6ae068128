\schema
CREATE TABLE t (id smallserial PRIMARY KEY, v int UNIQUE); CREATE TABLE c (id bigserial, at timestamptz DEFAULT now(), CHECK (id < 1000), v int UNIQUE);
CREATE TABLE p (id serial, v int CHECK (v > 0)) PARTITION BY RANGE (id); CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (1000);
\clients 1 2
INSERT INTO t (v) VALUES (1)
INSERT INTO c (v) VALUES (1)
INSERT INTO c (v) VALUES (2)
\expect consistent|inconclusive 23505
