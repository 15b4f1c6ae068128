-- An insert straight into a partition or an heir gets production's values.
\schema
CREATE TABLE scan (depot int, kind int, id uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT clock_timestamp()) PARTITION BY LIST (depot);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1) PARTITION BY LIST (kind); CREATE TABLE scan_1_1 PARTITION OF scan_1 DEFAULT;
CREATE TABLE item (id uuid DEFAULT gen_random_uuid(), n int); CREATE TABLE crate (seal text DEFAULT md5(random()::text)) INHERITS (item);
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 2 8
INSERT INTO scan_1 (depot, kind) VALUES (1, price(:any)), (1, 2) RETURNING *
INSERT INTO scan_1_1 (depot, kind) VALUES (1, :any) RETURNING *
INSERT INTO crate (n) VALUES (:any) RETURNING *
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
