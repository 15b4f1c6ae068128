-- A key comes again after RESTART IDENTITY, or a rollback to a savepoint. The last row's random default is not that of the first.
\schema
CREATE TABLE staged (id serial PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), kg int);
CREATE TABLE parcel (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid(), kg int);
\clients 1 1
INSERT INTO staged (kg) VALUES (1)
SELECT * FROM staged
TRUNCATE staged RESTART IDENTITY
INSERT INTO staged (kg) VALUES (2)
BEGIN
SAVEPOINT try
INSERT INTO parcel (id, kg) VALUES (1, 1)
SELECT * FROM parcel WHERE id = 1
ROLLBACK TO try
INSERT INTO parcel (id, kg) VALUES (1, 2)
COMMIT
\expect quiet
\counts undecidable<=2 final_state=.*
