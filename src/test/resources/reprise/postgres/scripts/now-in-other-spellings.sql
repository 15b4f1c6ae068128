-- Each of these strings reads the clock.
\schema
CREATE TABLE visit (id int PRIMARY KEY, at timestamptz, open tstzrange, times timestamptz[]);
\clients 1 1
INSERT INTO visit (id, at) VALUES (1, 'now()')
INSERT INTO visit (id, open) VALUES (2, '[now,)')
INSERT INTO visit (id, times) VALUES (3, '{now}')
SELECT at FROM visit WHERE id = 1
SELECT open FROM visit WHERE id = 2
SELECT times FROM visit WHERE id = 3
\expect inconclusive
\counts mismatches=0 undecidable=3
\says
may be why these tables differ: public.visit
