-- An audit trigger stores the clock, its transaction's ID and its client's address. Nothing is mended or in doubt, and any change to what it stores shows.
\with row-changes
\schema
CREATE TABLE parcel (id int PRIMARY KEY, kg int, at timestamptz);
CREATE TABLE log (id bigserial PRIMARY KEY, stm timestamptz NOT NULL, clk timestamptz NOT NULL, txid bigint, addr inet, port int, query text, data jsonb);
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (stm, clk, txid, addr, port, query, data)
  VALUES (statement_timestamp(), clock_timestamp(), txid_current(), inet_client_addr(), inet_client_port(), current_query(), to_jsonb(NEW)); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION weigh(which int) RETURNS int LANGUAGE sql AS 'UPDATE parcel SET kg = kg + 1 WHERE id = which; UPDATE parcel SET kg = kg + 1 WHERE id = which RETURNING kg';
\clients 1 1
BEGIN
INSERT INTO parcel VALUES (:client + 10, 1), (:client + 20, 2), (:client + 30, 3)
UPDATE parcel SET kg = 2, at = now() WHERE id = :client + 10
SELECT * FROM log ORDER BY id
COMMIT
UPDATE parcel SET kg = 2 WHERE id = 0
SELECT weigh(:client + 20)
DELETE FROM parcel WHERE id = :client + 30
UPDATE parcel SET kg = 0 WHERE id IN (:client + 10, :client + 20) AND id + 0 > 0
SELECT * FROM log ORDER BY id
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE moment timestamptz := clock_timestamp(); BEGIN PERFORM clock_timestamp(); INSERT INTO log (stm, clk, txid, addr, port, query, data)
  VALUES (statement_timestamp(), moment, pg_current_xact_id()::text::bigint, inet_client_addr(), inet_client_port(), current_query(), to_jsonb(NEW)); RETURN NULL; END $$
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (stm, clk, txid, addr, port, query, data)
  VALUES (statement_timestamp(), statement_timestamp(), txid_current(), inet_client_addr(), inet_client_port(), current_query(), to_jsonb(NEW)); RETURN NULL; END $$
\expect regressions
\again
\test
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (stm, clk, txid, addr, port, query, data)
  VALUES (statement_timestamp(), clock_timestamp(), txid_current() + 1, inet_client_addr(), inet_client_port(), current_query(), to_jsonb(NEW)); RETURN NULL; END $$
\expect regressions
\again
\test
CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (stm, clk, txid, addr, port, query, data)
  VALUES (statement_timestamp(), clock_timestamp(), txid_current(), inet_client_addr(), inet_client_port(), current_query(), to_jsonb(NEW) - 'kg'); RETURN NULL; END $$
\expect regressions
