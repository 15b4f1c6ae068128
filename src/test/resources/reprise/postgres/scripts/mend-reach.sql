-- Chance picks the rows of two deletes, so changes behind their cascades are not tested.
\with row-changes
\schema
CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE refunds (id int PRIMARY KEY, cents int);
CREATE TABLE lines (id int PRIMARY KEY, o int REFERENCES orders ON DELETE CASCADE, cents int);
INSERT INTO orders SELECT generate_series(1, 500); INSERT INTO lines SELECT id, id, 100 FROM orders;
CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO refunds VALUES (OLD.id, OLD.cents); RETURN OLD; END';
CREATE TRIGGER refund AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION refund();
CREATE TABLE visit (van int, at timestamptz);
CREATE TABLE van (id int PRIMARY KEY); CREATE TABLE idle (n int);
CREATE TABLE parcel (id int PRIMARY KEY, van int CONSTRAINT rides REFERENCES van ON DELETE SET NULL);
INSERT INTO van SELECT generate_series(1, 500); INSERT INTO parcel SELECT id, id FROM van;
\clients 1 3
DELETE FROM orders WHERE id = (SELECT id FROM orders ORDER BY random() LIMIT 1)
DELETE FROM van WHERE id = (SELECT id FROM van ORDER BY random() LIMIT 1)
INSERT INTO visit VALUES (0, coalesce(clock_timestamp()))
SELECT sum(cents), (SELECT count(*) FROM parcel) FROM refunds
\expect quiet
\counts undecidable<=9
\says
a new version, did not run
of the mended statements on production's rows
\shows
"mended":"it did not
\again
\accept
\test
ALTER TABLE idle ADD CHECK (n > 0)
\expect consistent
\again
\accept
\test
CREATE OR REPLACE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN INSERT INTO refunds VALUES (OLD.id, OLD.cents * 100); RETURN OLD; END'
\expect inconclusive
\says
which may use orders
\again
\accept
\test
ALTER TABLE parcel DROP CONSTRAINT rides, ADD CONSTRAINT rides FOREIGN KEY (van) REFERENCES van ON DELETE CASCADE
\expect inconclusive
\says
which may use van
\again
\accept
\test
ALTER TABLE visit ADD FOREIGN KEY (van) REFERENCES orders INITIALLY DEFERRED
\expect inconclusive|regressions
