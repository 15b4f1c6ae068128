-- Statements that take thousands of production's values: from defaults, from sequences in runs and with gaps, and from their own calls.
\with row-changes
\schema
CREATE TABLE contact (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), n int, note text DEFAULT repeat('é', (random() * 90)::int + 1));
CREATE TABLE visit (id bigserial PRIMARY KEY, n int);
CREATE FUNCTION kept(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE TABLE other (id bigint DEFAULT nextval('visit_id_seq'), second bigint DEFAULT nextval('visit_id_seq'), n int);
CREATE PROCEDURE resetting() LANGUAGE plpgsql AS $$ BEGIN
  FOR n IN 1..200 LOOP INSERT INTO contact (n) VALUES (-n); IF n % 70 = 0 THEN RESET ALL; END IF; END LOOP; END $$;
CREATE TABLE token (id uuid PRIMARY KEY, n int);
\clients 2 2
INSERT INTO contact (n) SELECT kept(n) FROM generate_series(1, 3000) n
INSERT INTO visit (n) SELECT n FROM generate_series(1, 3000) n
INSERT INTO visit (n) SELECT n FROM generate_series(1, 53) n RETURNING id
INSERT INTO other (n) SELECT n FROM generate_series(1, 300) n
CALL resetting()
INSERT INTO token VALUES (gen_random_uuid(), 1), (gen_random_uuid(), 2), (gen_random_uuid(), 3), (gen_random_uuid(), 4), (gen_random_uuid(), 5), (gen_random_uuid(), 6), (gen_random_uuid(), 7), (gen_random_uuid(), 8), (gen_random_uuid(), 9), (gen_random_uuid(), 10), (gen_random_uuid(), 11), (gen_random_uuid(), 12), (gen_random_uuid(), 13), (gen_random_uuid(), 14), (gen_random_uuid(), 15), (gen_random_uuid(), 16), (gen_random_uuid(), 17), (gen_random_uuid(), 18), (gen_random_uuid(), 19), (gen_random_uuid(), 20), (gen_random_uuid(), 21), (gen_random_uuid(), 22), (gen_random_uuid(), 23), (gen_random_uuid(), 24), (gen_random_uuid(), 25), (gen_random_uuid(), 26), (gen_random_uuid(), 27), (gen_random_uuid(), 28), (gen_random_uuid(), 29), (gen_random_uuid(), 30), (gen_random_uuid(), 31), (gen_random_uuid(), 32), (gen_random_uuid(), 33), (gen_random_uuid(), 34), (gen_random_uuid(), 35), (gen_random_uuid(), 36), (gen_random_uuid(), 37), (gen_random_uuid(), 38), (gen_random_uuid(), 39), (gen_random_uuid(), 40), (gen_random_uuid(), 41), (gen_random_uuid(), 42), (gen_random_uuid(), 43), (gen_random_uuid(), 44), (gen_random_uuid(), 45), (gen_random_uuid(), 46), (gen_random_uuid(), 47), (gen_random_uuid(), 48), (gen_random_uuid(), 49), (gen_random_uuid(), 50), (gen_random_uuid(), 51), (gen_random_uuid(), 52), (gen_random_uuid(), 53), (gen_random_uuid(), 54), (gen_random_uuid(), 55), (gen_random_uuid(), 56), (gen_random_uuid(), 57), (gen_random_uuid(), 58), (gen_random_uuid(), 59), (gen_random_uuid(), 60), (gen_random_uuid(), 61), (gen_random_uuid(), 62), (gen_random_uuid(), 63), (gen_random_uuid(), 64), (gen_random_uuid(), 65), (gen_random_uuid(), 66), (gen_random_uuid(), 67), (gen_random_uuid(), 68), (gen_random_uuid(), 69), (gen_random_uuid(), 70), (gen_random_uuid(), 71), (gen_random_uuid(), 72), (gen_random_uuid(), 73), (gen_random_uuid(), 74), (gen_random_uuid(), 75), (gen_random_uuid(), 76), (gen_random_uuid(), 77), (gen_random_uuid(), 78), (gen_random_uuid(), 79), (gen_random_uuid(), 80), (gen_random_uuid(), 81), (gen_random_uuid(), 82), (gen_random_uuid(), 83), (gen_random_uuid(), 84), (gen_random_uuid(), 85), (gen_random_uuid(), 86), (gen_random_uuid(), 87), (gen_random_uuid(), 88), (gen_random_uuid(), 89), (gen_random_uuid(), 90), (gen_random_uuid(), 91), (gen_random_uuid(), 92), (gen_random_uuid(), 93), (gen_random_uuid(), 94), (gen_random_uuid(), 95), (gen_random_uuid(), 96), (gen_random_uuid(), 97), (gen_random_uuid(), 98), (gen_random_uuid(), 99), (gen_random_uuid(), 100), (gen_random_uuid(), 101), (gen_random_uuid(), 102), (gen_random_uuid(), 103), (gen_random_uuid(), 104), (gen_random_uuid(), 105), (gen_random_uuid(), 106), (gen_random_uuid(), 107), (gen_random_uuid(), 108), (gen_random_uuid(), 109), (gen_random_uuid(), 110), (gen_random_uuid(), 111), (gen_random_uuid(), 112), (gen_random_uuid(), 113), (gen_random_uuid(), 114), (gen_random_uuid(), 115), (gen_random_uuid(), 116), (gen_random_uuid(), 117), (gen_random_uuid(), 118), (gen_random_uuid(), 119), (gen_random_uuid(), 120), (gen_random_uuid(), 121), (gen_random_uuid(), 122), (gen_random_uuid(), 123), (gen_random_uuid(), 124), (gen_random_uuid(), 125), (gen_random_uuid(), 126), (gen_random_uuid(), 127), (gen_random_uuid(), 128), (gen_random_uuid(), 129), (gen_random_uuid(), 130)
\expect consistent
\counts undecidable=0
\again
\test
CREATE OR REPLACE FUNCTION kept(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + n / 2999; END'
\expect regressions
