-- A query builder quotes every name, those of built-in functions and their schema too.
\schema
CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE SEQUENCE s;
\clients 3 10
INSERT INTO "t" VALUES ("pg_catalog"."nextval"('s'), "pg_catalog"."now"()) RETURNING *
INSERT INTO "t" VALUES ("nextval"('s'), "now"()) RETURNING *
SELECT "pg_catalog"."set_config"('app.tenant', ':client', false)
SELECT "current_setting"('app.tenant'), "now" FROM (SELECT 1 AS "now") AS "format"
\expect consistent
