-- Clients meet on rows that they name by one column or by different ones, so the server computes some of those rows twice.
\schema
CREATE SEQUENCE edition;
CREATE TABLE parcel (id int PRIMARY KEY, code int, edition bigint); INSERT INTO parcel SELECT i, i + 10, 0 FROM generate_series(0, 2) i;
CREATE TABLE crate (id int PRIMARY KEY, code int, n int); INSERT INTO crate SELECT id, code, 0 FROM parcel;
CREATE TABLE moves (n int);
CREATE FUNCTION moved(int) RETURNS int LANGUAGE sql AS 'INSERT INTO moves VALUES ($1 + 1) RETURNING n';
\clients 4 40
UPDATE parcel SET edition = nextval('edition') WHERE code = 11 RETURNING id
UPDATE parcel SET edition = nextval('edition') WHERE id = 1
SELECT * FROM parcel WHERE id = 1
UPDATE crate SET n = moved(n) WHERE code = 11
UPDATE crate SET n = moved(n) WHERE id = 1
SELECT count(*) FROM moves
\expect quiet
\counts undecidable<=960 final_state="(equal|different)"
