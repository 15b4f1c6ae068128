-- Values that code inserts and also uses otherwise, or inserts in no fixed order, or for rows that do not last. Replacing only the column would leave other rows.
\with row-changes
\schema
CREATE TABLE log (at timestamptz, n int); CREATE TABLE copy (at timestamptz, note text); CREATE TABLE one (id int PRIMARY KEY, at timestamptz);
INSERT INTO one VALUES (1);
CREATE TABLE daily (at timestamptz) PARTITION BY RANGE (at); CREATE TABLE rest PARTITION OF daily DEFAULT;
CREATE FUNCTION also_updates() RETURNS void LANGUAGE plpgsql AS $$ DECLARE t timestamptz := clock_timestamp(); BEGIN
  INSERT INTO log VALUES (t, 1); UPDATE one SET at = t WHERE id = 1; END $$;
CREATE FUNCTION also_prints() RETURNS void LANGUAGE plpgsql AS $$ DECLARE r copy; BEGIN
  r.at := clock_timestamp(); r.note := to_jsonb(r); INSERT INTO copy VALUES (r.*); END $$;
CREATE FUNCTION rounds() RETURNS void LANGUAGE plpgsql AS $$ DECLARE t timestamptz(2) := clock_timestamp(); BEGIN INSERT INTO log VALUES (t, 2); END $$;
CREATE FUNCTION shifts() RETURNS void LANGUAGE plpgsql AS $$ DECLARE t timestamptz := clock_timestamp(); BEGIN
  t := t + interval '1 day'; INSERT INTO log VALUES (t, 3); END $$;
CREATE FUNCTION routes() RETURNS void LANGUAGE sql AS 'INSERT INTO daily VALUES (clock_timestamp())';
CREATE FUNCTION notes(n int) RETURNS void LANGUAGE sql AS 'INSERT INTO log VALUES (clock_timestamp(), n)';
CREATE TABLE parcel (id int PRIMARY KEY, kg int); INSERT INTO parcel SELECT generate_series(1, 9), 0;
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM notes(NEW.id); RETURN NULL; END';
CREATE TRIGGER note AFTER UPDATE ON parcel FOR EACH ROW EXECUTE FUNCTION note();
\clients 1 1
SELECT also_updates()
SELECT also_prints()
SELECT rounds()
SELECT shifts()
SELECT routes()
UPDATE parcel SET kg = kg + 1
BEGIN
SELECT notes(20)
SAVEPOINT s
SELECT notes(21)
SELECT * FROM log WHERE n = 21
ROLLBACK TO s
COMMIT
SELECT * FROM log, copy, one, daily ORDER BY n, log.at
\test
CREATE INDEX ON parcel ((-id)); CLUSTER parcel USING parcel_expr_idx; DROP INDEX parcel_expr_idx
\expect quiet
\counts undecidable<=8
