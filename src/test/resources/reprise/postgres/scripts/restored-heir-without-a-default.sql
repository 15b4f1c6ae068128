-- A dump gives an heir that has dropped its parent's default a null one, which would hide its domain's.
\schema
CREATE DOMAIN amount AS int DEFAULT 7;
CREATE TABLE parent (id int PRIMARY KEY, price amount DEFAULT 1);
CREATE TABLE heir (PRIMARY KEY (id)) INHERITS (parent); CREATE TABLE second (PRIMARY KEY (id)) INHERITS (heir); ALTER TABLE heir ALTER price DROP DEFAULT;
CREATE TABLE whole (id int PRIMARY KEY, price amount DEFAULT 1) PARTITION BY RANGE (id);
CREATE TABLE part PARTITION OF whole DEFAULT; ALTER TABLE part ALTER price DROP DEFAULT;
CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 10';
\clients 1 1
INSERT INTO parent (id) VALUES (1) RETURNING price
INSERT INTO heir (id) VALUES (2) RETURNING price
INSERT INTO second (id) VALUES (3) RETURNING price
INSERT INTO part (id) VALUES (4) RETURNING price
SELECT fee()
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 15'
\expect regressions
\counts mismatches=1
