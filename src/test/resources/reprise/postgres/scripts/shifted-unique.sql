-- Each UPDATE passes or fails by the order in which the rows lie.
\schema
CREATE TABLE up (id int PRIMARY KEY, place int UNIQUE); INSERT INTO up SELECT i, i FROM generate_series(1, 5) i;
CREATE TABLE down (id int PRIMARY KEY); INSERT INTO down SELECT generate_series(1, 5);
CREATE VIEW downs AS TABLE down;
\clients 1 1
UPDATE up SET place = place + 1
UPDATE downs SET id = id - 1
SELECT * FROM up, down
\test
CREATE INDEX up_back ON up (id DESC); CLUSTER up USING up_back;
CREATE INDEX down_back ON down (id DESC); CLUSTER down USING down_back
\expect inconclusive 23505
\counts mismatches=0
