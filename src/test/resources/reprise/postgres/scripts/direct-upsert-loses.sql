-- An upsert past the gateways logs its row, loses the race for its key and takes the row back.
\with row-changes
\schema
CREATE FUNCTION slowly(k int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
  IF current_setting('app.slow', true) = 'on' THEN PERFORM pg_catalog.pg_sleep(2); END IF; RETURN k;
END $$;
CREATE TABLE t (k int); CREATE UNIQUE INDEX ON t (slowly(k));
\clients 1 1
SELECT 1
@direct SET app.slow = on
@direct INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING &
SELECT pg_sleep(2.5)
INSERT INTO t VALUES (1)
@direct SELECT 1
TABLE t
\expect consistent 23505
\counts undecidable=0
