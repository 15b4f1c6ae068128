-- An identity ignores or refuses a value that its stand-in takes. Only those statements are in doubt.
\with row-changes
\schema
CREATE TABLE parcel (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kg int); INSERT INTO parcel (kg) VALUES (5);
CREATE FUNCTION import(key int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN INSERT INTO parcel VALUES (key, 1); RETURN true; EXCEPTION WHEN OTHERS THEN RETURN false; END';
CREATE FUNCTION renumber() RETURNS text LANGUAGE plpgsql AS 'BEGIN UPDATE parcel SET id = id + 50; RETURN 1; EXCEPTION WHEN generated_always THEN RETURN 0; END';
CREATE FUNCTION force(key int) RETURNS void LANGUAGE sql AS 'INSERT INTO parcel OVERRIDING SYSTEM VALUE VALUES (key, 2); INSERT INTO parcel VALUES (DEFAULT, 3)';
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 1 1
SELECT force(20)
SELECT import(7)
SELECT renumber()
INSERT INTO parcel OVERRIDING USER VALUE SELECT * FROM parcel WHERE id = 1 RETURNING id
INSERT INTO parcel OVERRIDING USER VALUE VALUES (99, 9)
MERGE INTO parcel USING (SELECT 1) s ON false WHEN NOT MATCHED THEN INSERT OVERRIDING USER VALUE VALUES (1, 4)
SELECT id, price(kg) FROM parcel
\expect quiet
\counts undecidable=5
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
