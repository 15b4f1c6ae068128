-- A sum of floats follows the order of rows also where only a routine's variables make it one. Other sums in routines stay exact.
\schema
CREATE TABLE stop (id int PRIMARY KEY, kg int); INSERT INTO stop SELECT i, i * i FROM generate_series(1, 999) i;
CREATE TABLE tariff (id int PRIMARY KEY, rate real, flat int); INSERT INTO tariff VALUES (1, 0.37, 3);
CREATE FUNCTION by_parameter(rate float8) RETURNS text LANGUAGE sql STABLE AS 'SELECT sum($1 / kg)::text FROM stop';
CREATE FUNCTION by_variable() RETURNS text LANGUAGE plpgsql STABLE
  AS 'DECLARE rate float8 := 0.37; BEGIN RETURN (SELECT sum(rate / kg) FROM stop); END';
CREATE FUNCTION by_record() RETURNS text LANGUAGE plpgsql STABLE
  AS 'DECLARE t record; BEGIN SELECT * INTO t FROM tariff WHERE id = 1; RETURN (SELECT sum(t.rate / kg) FROM stop); END';
CREATE FUNCTION flat() RETURNS text LANGUAGE plpgsql STABLE
  AS 'DECLARE t tariff; BEGIN SELECT * INTO t FROM tariff WHERE id = 1; RETURN (SELECT sum(t.flat * kg) FROM stop); END';
\clients 1 1
SELECT by_parameter(0.37)
SELECT by_variable()
SELECT by_record()
SELECT flat()
\test
CREATE INDEX back ON stop (id DESC); CLUSTER stop USING back
\expect quiet
\counts undecidable<=3
\again
\test
CREATE OR REPLACE FUNCTION flat() RETURNS text LANGUAGE sql AS 'SELECT 0::text';
\expect regressions
\counts mismatches=1
