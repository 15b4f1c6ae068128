-- What an audit trigger makes up stays in its own table, so a changed function still shows.
\schema
CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE log (id bigserial PRIMARY KEY, relid oid, at timestamptz, txid bigint, app text, query text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (DEFAULT, TG_RELID, clock_timestamp(), txid_current(), current_setting('application_name'), current_query()); RETURN NULL; END $$;
CREATE TRIGGER note AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note(); CREATE FUNCTION step() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
\clients 1 5
UPDATE t SET n = n + step() WHERE id = 1
SELECT * FROM t WHERE id = 1
SELECT max(at) FROM log
\test
CREATE OR REPLACE FUNCTION step() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2';
\expect regressions
\counts mismatches=5 undecidable=5
