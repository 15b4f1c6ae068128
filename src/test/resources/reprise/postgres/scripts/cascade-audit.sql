\schema
CREATE TABLE t (id int PRIMARY KEY, g int, v int); INSERT INTO t SELECT i, i % 3, 0 FROM generate_series(1, 300) i;
CREATE TABLE audit (id serial PRIMARY KEY, t int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (t) VALUES (NEW.id); RETURN NULL; END';
DELETE FROM t WHERE id BETWEEN 21 AND 100;
CREATE TRIGGER note AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION bump(int) RETURNS void LANGUAGE sql AS 'UPDATE t SET v = v + 1 WHERE g = $1';
\clients 1 8
SELECT count(*) FROM t
SELECT bump(:any % 3)
\expect consistent|inconclusive
