\schema
CREATE TABLE t (id int PRIMARY KEY, g int, v int); INSERT INTO t SELECT i, i % 3, 0 FROM generate_series(1, 300) i; DELETE FROM t WHERE id BETWEEN 21 AND 100;
CREATE TABLE firsts (g int PRIMARY KEY, id int); CREATE TABLE lasts (g int PRIMARY KEY, id int); INSERT INTO lasts VALUES (0), (1), (2);
\clients 1 6
SELECT count(*) FROM t
UPDATE t SET v = v + 1 WHERE id % 7 = :round
DELETE FROM firsts
INSERT INTO firsts SELECT g, id FROM t WHERE v > 0 ON CONFLICT DO NOTHING
SELECT * FROM firsts
UPDATE lasts SET id = t.id FROM t WHERE t.g = lasts.g AND v > 0
SELECT * FROM lasts
\expect consistent|inconclusive
