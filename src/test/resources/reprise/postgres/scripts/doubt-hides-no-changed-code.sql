-- The order of rows may move a sum of floats. Accepting that does not cover a change to what is summed.
\schema
CREATE FUNCTION weight(kg int) RETURNS float LANGUAGE sql AS 'SELECT kg / 3.0';
CREATE FUNCTION unused() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE parcel AS SELECT g AS kg FROM generate_series(1, 100) g;
\clients 1 1
SELECT sum(weight(kg) + random() / 1e6) FROM parcel
\accept
\test
CREATE OR REPLACE FUNCTION weight(kg int) RETURNS float LANGUAGE sql AS 'SELECT kg / 0.03'
\expect inconclusive
\says
its statement uses the changed weight
\again
\accept
\test
CREATE OR REPLACE FUNCTION unused() RETURNS int LANGUAGE sql AS 'SELECT 2'
\expect consistent
