-- Random defaults read a setting that changed code sets, and the hour in another time zone.
\schema
CREATE FUNCTION log_in() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = 'A'; END $$;
CREATE TABLE t (id int PRIMARY KEY, a text DEFAULT current_setting('app.tenant') || random(), b text DEFAULT to_char(now(), 'HH24') || random());
\clients 1 1
SELECT log_in()
INSERT INTO t (id) VALUES (1)
\test
CREATE OR REPLACE FUNCTION log_in() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET app.tenant = 'B'; END $$;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET timezone = ''Asia/Tokyo''', current_database()); END $$;
\expect inconclusive
\says
the changed defaults of public.t.a, public.t.b ran
