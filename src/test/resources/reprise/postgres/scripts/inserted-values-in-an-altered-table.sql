-- A client disables an audit table's triggers. Then changes partition that table by its UUID, and move its stamp into a trigger.
\with row-changes same-version
\schema
CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE log (id uuid PRIMARY KEY, parcel int, at timestamptz);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (gen_random_uuid(), NEW.id, clock_timestamp()); RETURN NULL; END';
CREATE TRIGGER note AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION note();
CREATE TABLE van (id int PRIMARY KEY); CREATE TABLE trip (van int, at timestamptz);
CREATE FUNCTION depart() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trip VALUES (NEW.id, clock_timestamp()); RETURN NULL; END';
CREATE TRIGGER depart AFTER INSERT ON van FOR EACH ROW EXECUTE FUNCTION depart();
\clients 1 1
ALTER TABLE trip DISABLE TRIGGER USER
INSERT INTO van VALUES (1)
ALTER TABLE trip ENABLE TRIGGER USER
INSERT INTO parcel SELECT generate_series(1, 12)
SELECT * FROM log, trip ORDER BY parcel
\expect consistent
\again
\test
DROP TABLE log; CREATE TABLE log (id uuid PRIMARY KEY, parcel int, at timestamptz) PARTITION BY HASH (id);
CREATE TABLE log_0 PARTITION OF log FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE log_1 PARTITION OF log FOR VALUES WITH (MODULUS 2, REMAINDER 1)
\expect inconclusive
\counts mismatches=0 final_state="equal"
\again
\test
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.at := clock_timestamp(); RETURN NEW; END';
CREATE TRIGGER stamp BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION stamp()
\expect inconclusive
\counts mismatches=0 final_state="equal"
