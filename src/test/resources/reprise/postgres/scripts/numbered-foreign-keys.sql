-- A number tells keys apart, unless it is that of a key's copy for a partition, which a restore gives afresh.
\schema
CREATE TABLE depot (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY);
CREATE TABLE parcel (id int PRIMARY KEY, depot int CONSTRAINT parcel_ibfk_1 REFERENCES depot,
  customer int CONSTRAINT parcel_ibfk_2 REFERENCES customer);
CREATE TABLE van (id int PRIMARY KEY) PARTITION BY LIST (id);
CREATE TABLE tour (van int REFERENCES van);
CREATE TABLE van_b PARTITION OF van FOR VALUES IN (2); CREATE TABLE van_a PARTITION OF van FOR VALUES IN (1);
INSERT INTO van VALUES (1), (2); INSERT INTO tour VALUES (1), (2);
\clients 1 1
INSERT INTO parcel VALUES (1, 5, 5)
DELETE FROM van WHERE id = 1
DELETE FROM van WHERE id = 2
\expect consistent 23503
\again
\test
ALTER TABLE parcel DROP CONSTRAINT parcel_ibfk_1
\expect regressions
\counts mismatches=1
