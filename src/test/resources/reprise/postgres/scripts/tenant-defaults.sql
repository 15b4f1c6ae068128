-- Each tenant has a schema, and a table of the same name in it.
\schema
DROP SCHEMA IF EXISTS tenant CASCADE; CREATE SCHEMA tenant;
CREATE TABLE tenant.jobs (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int); CREATE TABLE jobs (LIKE tenant.jobs INCLUDING ALL);
\clients 2 5
SET search_path TO tenant
INSERT INTO jobs (n) VALUES (:any) RETURNING id
SET search_path TO public
INSERT INTO jobs (n) VALUES (:any), (:any) RETURNING id
SELECT * FROM jobs
\expect consistent
