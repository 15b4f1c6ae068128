-- The server keeps a function's order of rows within each row that calls it, so a change that reverses them does not pass.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, label text); INSERT INTO parcel VALUES (1, 'L1');
CREATE TABLE stop (parcel int, n int, town text, PRIMARY KEY (parcel, n)); INSERT INTO stop VALUES (1, 1, 'Leeds'), (1, 2, 'York');
CREATE FUNCTION route(p int) RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT town FROM stop WHERE parcel = p ORDER BY n';
CREATE FUNCTION towns(p int) RETURNS text[] LANGUAGE sql STABLE AS 'SELECT ARRAY(SELECT route(p))';
\clients 1 1
SELECT route(id) FROM parcel WHERE label = 'L1'
SELECT town FROM parcel, route(id) town WHERE label = 'L1'
SELECT route(id) FROM parcel GROUP BY id
SELECT unnest(towns(id)) FROM parcel
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION route(p int) RETURNS SETOF text LANGUAGE sql STABLE AS 'SELECT town FROM stop WHERE parcel = p ORDER BY n DESC';
\expect inconclusive
\counts undecidable=4
