-- New tables and columns, a wider type, a renamed and a moved column, and a table renamed behind a view.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int, s text); INSERT INTO t SELECT i, 0, 'a' FROM generate_series(1, 20) i;
CREATE TABLE old (id int PRIMARY KEY, n int); CREATE TABLE quiet (a int, b int); INSERT INTO quiet VALUES (1, 2);
\clients 2 5
UPDATE t SET n = n + 1 WHERE id = :any
SELECT id, s FROM t WHERE id = :any
INSERT INTO old VALUES (:client * 100 + :round, 1)
\clients 1 1
ALTER TABLE t ADD later int DEFAULT 5
\test
CREATE TABLE extra (id serial); INSERT INTO extra DEFAULT VALUES; ALTER TABLE t ADD note uuid NOT NULL DEFAULT gen_random_uuid(), ADD moved bigint;
UPDATE t SET moved = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME moved TO n; ALTER TABLE quiet RENAME a TO c; ALTER TABLE quiet ADD d serial;
ALTER TABLE old RENAME TO new; CREATE VIEW old AS TABLE new
\expect consistent
\says
not compared: public.extra, public.new, public.quiet.d, public.t.note.
