-- Of 1.0 and 1.00, each of these shows the one that it meets first or last. So does a sort that ties.
\schema
CREATE TABLE event (id int PRIMARY KEY, price numeric, doc jsonb, at timestamp UNIQUE, who text);
INSERT INTO event VALUES (2, 1.00, '1.00', '2020-01-01 02:00', 'bo'), (1, 1.0, '1.0', '2020-01-01 01:00', 'al');
CREATE TABLE visit (at timestamp PRIMARY KEY, who text); INSERT INTO visit SELECT at, who FROM event;
\clients 1 1
SELECT price FROM event ORDER BY price LIMIT 1
SELECT array_agg(price ORDER BY price) FROM event
SELECT sum(DISTINCT price) FROM event
SELECT mode() WITHIN GROUP (ORDER BY price) FROM event
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY price) FROM event
SELECT DISTINCT doc FROM event
SELECT at::date, who FROM visit ORDER BY at LIMIT 1
SELECT string_agg(at::date::text || ':' || who, ',' ORDER BY at::date) FROM visit
\test
CLUSTER event USING event_pkey; CLUSTER visit USING visit_pkey
\expect inconclusive
\counts mismatches=0 undecidable=8
\says
undecidable
