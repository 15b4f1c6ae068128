-- A volatile function sees the rows that its UPDATE has written so far.
\schema
CREATE TABLE card (id int PRIMARY KEY, place int); INSERT INTO card VALUES (2, 0), (1, 0);
CREATE FUNCTION last_place() RETURNS int LANGUAGE sql VOLATILE AS 'SELECT max(place) FROM card';
\clients 1 1
UPDATE card SET place = last_place() + 1
SELECT * FROM card
\test
CLUSTER card USING card_pkey
\expect inconclusive
\counts mismatches=0 undecidable=1
\says
may be why these tables differ: public.card
