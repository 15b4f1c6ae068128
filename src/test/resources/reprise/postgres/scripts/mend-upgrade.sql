-- Version 18 computes a power and a quarter otherwise than 15. A clock beside them hides neither.
\with row-changes
\schema
CREATE TABLE risk (id int PRIMARY KEY, days int, odds numeric, late interval, quarters int, at timestamptz);
INSERT INTO risk (id, days, late) VALUES (1, 60, '-5 months');
\clients 1 1
UPDATE risk SET odds = 0.5 ^ days::numeric, at = coalesce(clock_timestamp()) WHERE id = 1
UPDATE risk SET quarters = extract(quarter FROM late), at = coalesce(statement_timestamp()) WHERE id = 1
UPDATE risk SET at = coalesce(clock_timestamp()) WHERE extract(quarter FROM late) < 0
SELECT odds > 0, quarters FROM risk
\expect regressions
\counts mismatches=3
\shows
"mended":"it wrote odds = 0.000000000000000000867
for production's 0.0000000000000000, in the row
it wrote quarters = -2 for production's 0
