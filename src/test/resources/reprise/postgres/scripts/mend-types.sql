-- Values of many types are written beside a clock, under a client's own formats. Each compares as equal.
\with row-changes no-superuser
\schema
CREATE TYPE mood AS ENUM ('ok'); CREATE TYPE pair AS (a int, b text); CREATE DOMAIN flag AS boolean;
CREATE TABLE kinds (id int PRIMARY KEY, a bool, b flag, c bit(2), d varbit, e char(4), f "char", g bytea, h money, i float4, j float8,
  k numeric, l interval, m timetz, n timestamptz, o date, p json, q jsonb, r int[], s bool[], t pair, u mood, v inet, w tstzrange, x point,
  y regclass, z regtype, "odd ""name" text, big text, at timestamptz);
CREATE TABLE keyless (LIKE kinds); ALTER TABLE keyless REPLICA IDENTITY FULL;
\clients 1 1
SET TimeZone = 'Asia/Tokyo'; SET IntervalStyle = 'iso_8601'; SET bytea_output = 'escape'; SET extra_float_digits = 0
INSERT INTO kinds VALUES (1, true, false, '01', '1', 'a', 'x', '\x00ff', 1.5, 'NaN', 1 / 3::float8, 1.50, '1 mon -2 s', '1:00+3', '2020-01-01', 'infinity', '{"a":  "é"}', '{"a": 1.0}', '{1,NULL}', '{t}', '(1,"a b")', 'ok', '10.0.0.1', '[2020-01-01,)', '(1.1,2)', 'kinds', 'mood', 'null', (SELECT string_agg(md5(i::text), '' ORDER BY i) FROM generate_series(1, 500) i), coalesce(clock_timestamp()))
INSERT INTO kinds (id, t, "odd ""name", at) VALUES (2, '(,)', '', coalesce(clock_timestamp()))
INSERT INTO keyless SELECT id, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z, "odd ""name", big, coalesce(clock_timestamp()) FROM kinds
UPDATE kinds SET big = big, t.a = 2, r[2] = 5, i = '-0', at = coalesce(clock_timestamp())
UPDATE keyless SET big = big, b = NOT b, at = coalesce(clock_timestamp())
SELECT * FROM kinds, keyless
\accept
\expect consistent
\counts undecidable=5
