-- No final state shows definitions, so changed code that makes some is untested.
\schema
CREATE FUNCTION kg() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION open_depot() RETURNS void LANGUAGE plpgsql AS 'BEGIN
  CREATE TABLE scan_2 (id int PRIMARY KEY); ALTER TABLE scan_2 ENABLE ROW LEVEL SECURITY; END';
CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS 'BEGIN
  CREATE TEMP TABLE sums AS SELECT kg(); CREATE INDEX ON sums (kg); DROP TABLE sums; RETURN 1; END';
\clients 1 1
SELECT open_depot()
INSERT INTO scan_2 VALUES (1)
SELECT total()
\test
CREATE OR REPLACE FUNCTION kg() RETURNS int LANGUAGE sql AS 'SELECT 2 - 1'
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION open_depot() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE UNLOGGED TABLE scan_2 (id text); END'
\expect inconclusive
\says
2 parts are untested
\shows
the table public.scan_2, as a schema change left it
what code does to the schema, where it may meet a change (open_depot
\again
\test
CREATE FUNCTION share() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; END';
CREATE EVENT TRIGGER share ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION share()
\expect inconclusive
\says
2 parts are untested
\shows
the table public.scan_2, as a schema change left it
what code does to the schema, where it may meet a change (share
