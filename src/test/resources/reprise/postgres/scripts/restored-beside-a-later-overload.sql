-- Definitions go on calling a generic function, or one with a default, although their text now means a later overload or is ambiguous.
\schema
CREATE FUNCTION label(anyelement) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'any'$$;
CREATE FUNCTION net(price int, tax int DEFAULT 2) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price - tax';
CREATE TABLE item (id int PRIMARY KEY CHECK (label(id) = 'any'), kind text DEFAULT label(1), seen bool); INSERT INTO item VALUES (1);
CREATE TABLE stamped (id int PRIMARY KEY, kind text DEFAULT label(now()));
CREATE VIEW labels AS SELECT id, label(id), label(kind) AS of_kind FROM item;
CREATE VIEW timed AS SELECT label(id), now() > '2020-01-01' AS lately FROM item;
CREATE MATERIALIZED VIEW kept AS SELECT label(id) FROM item;
CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.seen := true; RETURN NEW; END';
CREATE TRIGGER see BEFORE INSERT ON item FOR EACH ROW WHEN (label(NEW.id) = 'any') EXECUTE FUNCTION see();
CREATE VIEW prices AS SELECT net(id) FROM item;
CREATE FUNCTION label(int) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'int'$$;
CREATE FUNCTION label(timestamptz) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'time'$$;
CREATE FUNCTION net(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price';
CREATE VIEW later AS SELECT label(id) FROM item;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
\clients 1 1
SELECT * FROM labels
SELECT * FROM timed
SELECT * FROM kept
SELECT * FROM prices
SELECT * FROM later
SELECT label(1)
INSERT INTO item (id) VALUES (2) RETURNING *
INSERT INTO stamped (id) VALUES (2) RETURNING *
SELECT fee()
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=1
