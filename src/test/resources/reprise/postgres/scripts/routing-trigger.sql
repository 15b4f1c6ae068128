\schema
CREATE TABLE t (id int PRIMARY KEY, v int, gone int DEFAULT 0); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE FUNCTION soft() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE t SET gone = gone + 1 WHERE id = OLD.id; RETURN NULL; END';
CREATE TRIGGER soft BEFORE DELETE ON t FOR EACH ROW EXECUTE FUNCTION soft();
\clients 8 20
BEGIN
DELETE FROM t WHERE id = :any
COMMIT
SELECT sum(gone) FROM t
\expect consistent
