-- An event trigger that neither end of the capture has writes what a replay has otherwise.
\schema
CREATE TABLE seen (process int); CREATE TABLE scrap (id int);
CREATE FUNCTION see() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.seen VALUES (pg_backend_pid()); END';
\clients 1 1
CREATE EVENT TRIGGER see ON sql_drop EXECUTE FUNCTION see()
DROP TABLE scrap
DROP EVENT TRIGGER see
SELECT * FROM seen
\expect inconclusive
\counts mismatches=0
