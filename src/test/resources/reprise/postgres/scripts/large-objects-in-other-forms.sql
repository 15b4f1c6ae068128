-- A new large object gets production's OID wherever a result or a row shows that whole.
\with row-changes
\schema
CREATE TABLE photo (id int PRIMARY KEY, image bigint, thumb oid, raw oid);
\clients 1 1
SELECT lo_from_bytea(0, 'a')::bigint AS image
SELECT CAST(lo_create(0) AS text)
SELECT 'new', (lo_creat(-1))::int, lo_create(0)
SELECT o::bigint FROM lo_from_bytea(0, 'b') o
VALUES (lo_create(0))
SELECT (SELECT lo_create(0))
WITH made AS (SELECT lo_create(0) AS id) SELECT id FROM made
INSERT INTO photo VALUES (1, lo_from_bytea(0, 'c')::bigint)
INSERT INTO photo (raw, id, thumb) VALUES (lo_from_bytea(0, 'd'), 2, lo_from_bytea(0, 'e'))
INSERT INTO photo (id, raw) VALUES (3, lo_from_bytea(0, 'f')), (4, lo_from_bytea(0, 'g'))
WITH made AS (SELECT lo_from_bytea(0, 'h') AS id) INSERT INTO photo (id, image) SELECT 5, id FROM made
UPDATE photo SET raw = lo_from_bytea(0, 'i'), thumb = lo_from_bytea(0, 'j') WHERE id = 1
SELECT *, lo_get(image::oid), lo_get(thumb), lo_get(raw) FROM photo ORDER BY id
\expect consistent
