-- No capture has the statements of a job past the gateways, so it may have used any change.
\with row-changes
\servers
CREATE ROLE job;
\schema
CREATE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 5';
CREATE FUNCTION tax() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE depot (id int PRIMARY KEY);
CREATE TABLE parcel (id int PRIMARY KEY, depot int, cents int DEFAULT fee());
\clients 1 1
@direct INSERT INTO parcel VALUES (tax(), 99)
TABLE parcel
\expect inconclusive
\says
1 part is untested and not accepted (the writes to public.parcel that passed no gateway
\again
\accept
\expect consistent
\counts undecidable=0
\says
did not run the statements that bypassed the gateways
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 500'
\accept
\expect inconclusive
\says
may use the routine public.fee()
\again
\test
CREATE OR REPLACE FUNCTION tax() RETURNS int LANGUAGE sql AS 'SELECT 2'
\accept
\expect inconclusive
\says
may use the routine public.tax()
\again
\test
ALTER TABLE parcel ADD FOREIGN KEY (depot) REFERENCES depot
\accept
\expect inconclusive
\says
may use the constraint parcel.parcel_depot_fkey
\again
\test
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET transform_null_equals = on', current_database()); END $$
\accept
\expect inconclusive
\says
may use transform_null_equals is on
\again
\test
CREATE INDEX ON parcel (depot); CREATE TABLE unrelated (id serial PRIMARY KEY); GRANT SELECT ON parcel TO PUBLIC;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET work_mem = 65536', current_database()); END $$
\accept
\expect consistent
\counts undecidable=0
\again
\test
ALTER ROLE job SET timezone = 'Asia/Tokyo'
\accept
\expect inconclusive
\says
may use the role job
