-- The raw streams may have been freed, so the segments stand when tables get a parent, a key or a namesake.
-- A difference from there on proves nothing, until a replay on the unchanged base has had none.
\with row-changes segments same-version
\schema
CREATE TABLE events (at int PRIMARY KEY, n int) PARTITION BY RANGE (at);
CREATE TABLE loaded (at int PRIMARY KEY, n int);
CREATE TABLE items (id int PRIMARY KEY, code int NOT NULL);
CREATE SCHEMA other;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
\clients 1 1
@loader INSERT INTO loaded VALUES (1, 1)
@loader INSERT INTO items VALUES (1, 7), (2, 1)
ORDERED
FINAL
ALTER TABLE events ATTACH PARTITION loaded FOR VALUES FROM (0) TO (100)
ALTER TABLE items DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (code)
ORDERED
@reader SELECT at, n FROM events WHERE at = 1
@loader UPDATE loaded SET n = n + 1 WHERE at = 1
@reader SELECT n + fee() FROM events WHERE at = 1
@reader SELECT id FROM items WHERE code = 7
CREATE TABLE other.items (id int PRIMARY KEY, code int NOT NULL)
ORDERED
@loader UPDATE items SET id = 3 WHERE code = 7
@reader SELECT id FROM items WHERE code = 7
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'
\expect inconclusive
\says
could no longer be ordered anew
\again
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'
\expect regressions
