-- What a dump leaves out, and a restore repeats. None of it hides a change.
\schema
CREATE TABLE parcel (id int, grams int NOT NULL); CREATE TABLE letter () INHERITS (parcel); CREATE TABLE card () INHERITS (letter);
ALTER TABLE letter ALTER grams DROP NOT NULL; INSERT INTO card VALUES (1);
CREATE TABLE customer (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE z PARTITION OF customer FOR VALUES IN (1); CREATE TABLE a PARTITION OF customer DEFAULT;
CREATE TABLE town (id int PRIMARY KEY); CREATE TABLE old_orders (year int, customer int, town int REFERENCES town);
CREATE TABLE orders (year int, customer int REFERENCES customer, town int REFERENCES town) PARTITION BY LIST (year);
ALTER TABLE orders ATTACH PARTITION old_orders FOR VALUES IN (2026); INSERT INTO customer VALUES (1), (2); INSERT INTO orders VALUES (2026, 1), (2026, 2);
CREATE TABLE box (id int, grams int); CREATE INDEX unbuilt ON box ((id / grams)); CREATE INDEX unproved ON box (id);
UPDATE pg_index SET indisvalid = false, indisready = indexrelid = 'unproved'::regclass WHERE indrelid = 'box'::regclass;
CREATE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(t)';
CREATE TABLE person (id int PRIMARY KEY, name text, lookup text GENERATED ALWAYS AS (tidy(name)) STORED,
  words tsvector GENERATED ALWAYS AS (to_tsvector('english', name)) STORED); INSERT INTO person VALUES (1, ' Ann added');
CREATE OR REPLACE FUNCTION tidy(t text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(trim(t))';
CREATE DOMAIN page AS xml; CREATE TABLE invoice (one xml, other page, more xml[]);
INSERT INTO invoice SELECT it, it, ARRAY[it] FROM (VALUES (E'<?xml version="1.0"?>\n\n<a/>'::xml), (E'\n\n\n<b/>')) AS given (it);
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
\clients 1 1
INSERT INTO letter VALUES (2)
INSERT INTO parcel VALUES (3)
INSERT INTO orders VALUES (2026, 1, 5)
DELETE FROM customer WHERE id = 1
DELETE FROM customer WHERE id = 2
INSERT INTO box VALUES (1, 0)
DROP INDEX unbuilt, unproved
INSERT INTO person VALUES (2, ' Bo')
SELECT id, lookup, words FROM person WHERE id = 1
SELECT lookup FROM person WHERE id = 2
SELECT one::text, other, more FROM invoice
SELECT fee()
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions 23502 23503
\counts mismatches=1
\again
\expect consistent 23502 23503
