-- Columns and tables that draw from one sequence take its values in production's order.
\with row-changes
\schema
CREATE SEQUENCE ids CACHE 10; CREATE SEQUENCE down INCREMENT -1;
CREATE TABLE parcel (id int PRIMARY KEY DEFAULT nextval('ids'), grams int, revision int DEFAULT nextval('ids'));
CREATE TABLE slip (id int PRIMARY KEY DEFAULT nextval('down'), n int, revision int DEFAULT nextval('down'));
CREATE TABLE head (id int PRIMARY KEY DEFAULT nextval('ids'), n int); CREATE TABLE trail (id int PRIMARY KEY DEFAULT nextval('ids'), head int);
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail (head) VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER follow AFTER INSERT ON head FOR EACH ROW EXECUTE FUNCTION follow();
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 3 6
INSERT INTO parcel (grams) VALUES (price(1)), (2) RETURNING *
INSERT INTO parcel (grams) VALUES (3), (4)
INSERT INTO slip (n) VALUES (1), (2), (3) RETURNING id
INSERT INTO head (n) VALUES (:any) RETURNING id
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
