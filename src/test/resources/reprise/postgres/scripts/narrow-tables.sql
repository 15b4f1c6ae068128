-- Each later session depends on the slow one in a way that only its table's kind or trigger shows.
\schema
CREATE TABLE event (id int, note text);
CREATE TABLE event_2027 (PRIMARY KEY (id)) INHERITS (event);
INSERT INTO event_2027 VALUES (1);
CREATE TABLE van (id int PRIMARY KEY);
INSERT INTO van VALUES (1);
CREATE TABLE trip (van int REFERENCES van, done boolean) PARTITION BY LIST (done);
CREATE TABLE trip_open PARTITION OF trip FOR VALUES IN (false);
CREATE TABLE trip_done PARTITION OF trip FOR VALUES IN (true);
INSERT INTO trip VALUES (1, false);
CREATE TABLE invoice (id int PRIMARY KEY, cents int, refused int);
INSERT INTO invoice VALUES (1, 100, 0);
CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN OLD.refused := OLD.refused + 1; RETURN OLD; END';
CREATE TRIGGER refuse BEFORE UPDATE ON invoice FOR EACH ROW EXECUTE FUNCTION refuse();
\clients 1 1
@b SELECT 1
@c SELECT 1
@d SELECT 1
SELECT pg_sleep(0.5)
DELETE FROM event_2027 WHERE id = 1
UPDATE invoice SET cents = 5 WHERE id = 1
UPDATE trip SET done = true
@b BEGIN
@b INSERT INTO event_2027 VALUES (1, 'again')
@b COMMIT
@c SELECT refused FROM invoice WHERE id = 1
@d BEGIN
@d SELECT id FROM van WHERE id = 1 FOR UPDATE
@d SELECT done FROM trip
@d COMMIT
\expect consistent
