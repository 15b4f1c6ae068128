-- Changed code that computes a setting's name may set one that the server reports to its client.
\schema
CREATE FUNCTION prepare_session() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
\clients 1 1
SELECT prepare_session()
\test
CREATE OR REPLACE FUNCTION prepare_session() RETURNS void LANGUAGE plpgsql AS $$
  BEGIN PERFORM set_config('Time' || 'Zone', 'Asia/Tokyo', false); END $$
\expect inconclusive
\says
what the server reports to its client, such as the time zone: prepare_session
\again
\test
CREATE OR REPLACE FUNCTION prepare_session() RETURNS void LANGUAGE plpgsql AS $$
  BEGIN EXECUTE format('SET %I = %L', reverse('enozemit'), 'Asia/Tokyo'); END $$
\expect inconclusive
\says
such as the time zone: prepare_session
\again
\test
CREATE OR REPLACE FUNCTION prepare_session() RETURNS void LANGUAGE plpgsql AS $$
  BEGIN PERFORM set_config('app.' || 'tenant', 'a', false); END $$
\expect consistent
\again
\test
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET client_min_messages = debug1', current_database()); END $$
\expect inconclusive
\says
client_min_messages is debug1 and was notice
