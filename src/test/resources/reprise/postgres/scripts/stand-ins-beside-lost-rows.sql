-- Defaults that were made for rows which an upsert or a condition left out, or which it only drew on.
\with row-changes
\schema
CREATE TABLE depot (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), code int UNIQUE, name text); INSERT INTO depot (code, name) VALUES (1, 'north');
CREATE TABLE scanner (id int PRIMARY KEY, created timestamptz DEFAULT clock_timestamp(), updated timestamptz); INSERT INTO scanner VALUES (1), (2), (3);
CREATE TABLE tag (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int UNIQUE); INSERT INTO tag (n) VALUES (1);
CREATE TABLE marked (n int, mark text DEFAULT gen_random_uuid() || chr(31) || 'x');
CREATE TABLE twin (id uuid DEFAULT gen_random_uuid(), n int);
CREATE FUNCTION keep(c int) RETURNS void LANGUAGE sql AS $$ INSERT INTO depot (code, name) VALUES (1, 'north'), (c, 'south')
  ON CONFLICT (code) DO UPDATE SET name = excluded.name WHERE depot.name <> excluded.name $$;
CREATE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2';
\clients 1 1
SELECT keep(2)
PREPARE up AS INSERT INTO depot (code, name) VALUES (1, 'north'), (3, 'west') ON CONFLICT (code) DO UPDATE SET name = excluded.name WHERE depot.name <> excluded.name RETURNING id
EXECUTE up
INSERT INTO scanner (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET created = excluded.created + '1 day' RETURNING *
INSERT INTO scanner (id) VALUES (2), (4) ON CONFLICT (id) DO UPDATE SET updated = '2020-01-01' WHERE excluded.created > scanner.created RETURNING *
INSERT INTO scanner (id) VALUES (3) ON CONFLICT (id) DO UPDATE SET updated = (excluded).created RETURNING *
INSERT INTO tag (n) VALUES (generate_series(1, 2)) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO marked (n) VALUES (1), (2) RETURNING *
WITH first AS (INSERT INTO twin (n) VALUES (1) RETURNING n) INSERT INTO twin (n) VALUES ((TABLE first) + 1) RETURNING id
SELECT price(code), * FROM depot
TABLE scanner
TABLE tag
TABLE marked
TABLE twin
\expect quiet
\counts undecidable=8
\again
\test
CREATE OR REPLACE FUNCTION price(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 3'
\expect regressions
