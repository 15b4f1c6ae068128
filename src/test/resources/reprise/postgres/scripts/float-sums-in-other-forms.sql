-- The order of rows is in doubt for an aggregate under grouping sets, or whose text is elsewhere.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, town int, kg float8, label text);
INSERT INTO parcel SELECT i, i % 3, 1.0 / i, 'p' || i FROM generate_series(1, 50) i;
CREATE VIEW weight AS SELECT town, sum(kg) FROM parcel GROUP BY town;
\clients 1 1 preferQueryMode=simple
PREPARE labels AS SELECT town, string_agg(label, ','), avg(kg) FROM parcel GROUP BY town
EXECUTE labels
PREPARE total(int) AS SELECT sum(kg) FROM parcel WHERE id > $1
EXECUTE total(0)
TABLE weight
SELECT id, town, sum(kg) FROM parcel GROUP BY CUBE (id, town)
SELECT id, json_agg(label) FROM parcel GROUP BY GROUPING SETS ((id), ())
SELECT string_agg(label, ',') FROM parcel GROUP BY ROLLUP (label)
\test
CREATE INDEX back ON parcel (id DESC); CLUSTER parcel USING back
\expect quiet
\counts undecidable<=6
