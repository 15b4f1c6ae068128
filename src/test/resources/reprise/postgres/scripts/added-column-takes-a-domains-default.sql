-- New columns get the defaults of their domains: the clock, which a replay repeats, and a random value.
\schema
CREATE DOMAIN created AS timestamptz DEFAULT now();
CREATE DOMAIN token AS uuid DEFAULT gen_random_uuid();
CREATE TABLE parcel (id int PRIMARY KEY);
CREATE TABLE label (id int PRIMARY KEY);
INSERT INTO parcel VALUES (1);
INSERT INTO label VALUES (1);
\clients 1 1
ALTER TABLE parcel ADD at created
SELECT * FROM parcel
ALTER TABLE label ADD code token
SELECT * FROM label
\expect quiet
\counts undecidable=1 final_state=.*
