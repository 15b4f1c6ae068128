-- A view that was refreshed is compared, though production's stayed as it was. A stale one is not.
\with row-changes
\schema
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * 2';
CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1';
CREATE TABLE rate (kg int PRIMARY KEY);
CREATE MATERIALIZED VIEW stale AS SELECT fee(kg) FROM rate;
INSERT INTO rate VALUES (1), (2);
CREATE MATERIALIZED VIEW price_list AS SELECT kg, price(kg) FROM rate; CREATE UNIQUE INDEX ON price_list (kg);
\clients 1 1
REFRESH MATERIALIZED VIEW CONCURRENTLY public.price_list
\test
CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'
\expect inconclusive
\says
public.price_list
