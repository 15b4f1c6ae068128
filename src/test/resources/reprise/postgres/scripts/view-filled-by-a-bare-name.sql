-- A restore fills a materialized view whose code names a table without its schema.
\with same-version
\schema
CREATE TABLE src (id int PRIMARY KEY);
CREATE FUNCTION total() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM src); END';
CREATE MATERIALIZED VIEW mv AS SELECT 1 AS k, total(); CREATE UNIQUE INDEX ON mv (k);
\clients 1 1
INSERT INTO src VALUES (1)
REFRESH MATERIALIZED VIEW CONCURRENTLY mv
\expect consistent
