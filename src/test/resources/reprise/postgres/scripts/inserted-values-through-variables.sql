-- Audit rows that are put together in variables, under a handler, beside a stamping trigger, and in partitions.
\with row-changes same-version
\schema
CREATE SCHEMA audit;
CREATE TABLE audit.action (id bigserial PRIMARY KEY, relid oid NOT NULL, name text, stm timestamptz, clk timestamp(3), txid bigint, app text, query text, data jsonb);
CREATE FUNCTION audit.note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, public AS $$
DECLARE it audit.action; BEGIN
  it = ROW(nextval('audit.action_id_seq'), TG_RELID, TG_TABLE_NAME::text, statement_timestamp(), clock_timestamp(), txid_current(),
    current_setting('application_name'), current_query(), NULL);
  IF TG_NARGS > 0 THEN it.query = NULL; END IF;
  it.data = to_jsonb(NEW);
  INSERT INTO audit.action VALUES (it.*);
  RETURN NULL;
END $$;
CREATE TABLE parcel (id int PRIMARY KEY, kg int, at timestamptz);
CREATE TABLE van (id int PRIMARY KEY);
CREATE TRIGGER note AFTER INSERT OR UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION audit.note();
CREATE TRIGGER note AFTER INSERT ON van FOR EACH ROW EXECUTE FUNCTION audit.note('quiet');
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := clock_timestamp(); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TABLE event (id uuid, van int, at timestamptz, pid text, PRIMARY KEY (van, at)) PARTITION BY LIST (van);
CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE event_other PARTITION OF event DEFAULT;
CREATE TABLE outbox (id uuid PRIMARY KEY, at timestamptz, origin text); CREATE TABLE sent (at timestamptz, n int);
CREATE FUNCTION depart(which int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE code uuid := gen_random_uuid(); BEGIN
  INSERT INTO event VALUES (code, which, now(), pg_backend_pid()::text); INSERT INTO outbox SELECT code, clock_timestamp(), left(coalesce(inet_client_port()::text, 'local'), 9); END $$;
CREATE PROCEDURE send() LANGUAGE plpgsql AS $$ BEGIN FOR n IN 1..40 LOOP
  BEGIN INSERT INTO sent VALUES (clock_timestamp(), n); PERFORM 1 / (n % 3); EXCEPTION WHEN division_by_zero THEN END;
  END LOOP; END $$;
\clients 1 1
INSERT INTO parcel VALUES (1, 1), (2, 2)
UPDATE parcel SET kg = 3 WHERE id = 1
INSERT INTO van VALUES (1), (2)
SELECT depart(1), depart(2)
CALL send()
SELECT * FROM audit.action ORDER BY id
SELECT * FROM event JOIN outbox USING (id) ORDER BY van
SELECT * FROM sent ORDER BY n
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION depart(which int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE code uuid := md5(which::text); BEGIN
  INSERT INTO event VALUES (code, which, now(), pg_backend_pid()::text); INSERT INTO outbox SELECT code, clock_timestamp(), left(coalesce(inet_client_port()::text, 'local'), 9); END $$
\expect inconclusive
\says
a row got a value of production's unchecked
