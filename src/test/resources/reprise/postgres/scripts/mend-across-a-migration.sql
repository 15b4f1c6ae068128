-- A table is altered between writes that are mended or pass no gateway. What a session has planned for it no longer fits.
\with row-changes no-superuser
\schema
CREATE TYPE mood AS ENUM ('ok', 'late');
CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, n int, moods mood[], twice int GENERATED ALWAYS AS (2 * id) STORED, x float8);
\clients 1 1
INSERT INTO t (id, code, n, x) VALUES (1, 1, 1, random())
@direct INSERT INTO t VALUES (2, 2, 2, '{ok}'), (3, 3, 3, NULL)
@direct UPDATE t SET moods = '{late}' WHERE id = 2; UPDATE t SET code = 4 WHERE id = 2; DELETE FROM t WHERE id = 3
SELECT * FROM t ORDER BY id
ALTER TABLE t ALTER n TYPE numeric, ALTER twice DROP EXPRESSION
UPDATE t SET n = random(), twice = 5 WHERE id = 1
@direct INSERT INTO t VALUES (5, 5, 0.5, '{}', 7)
SELECT t.* FROM t ORDER BY id
\expect quiet
\counts undecidable<=2
\counts final_state="equal"
