-- Code counts the rows of a command that only looks like a copy.
\schema
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int);
CREATE FUNCTION counted(name text) RETURNS int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
  EXECUTE format('CREATE TEMP TABLE %I AS SELECT n FROM t WHERE (%L LIKE ''a%%'')', name, name);
  GET DIAGNOSTICS n = ROW_COUNT;
  IF n <> 2 THEN RAISE 'counted %', n; END IF;
  RETURN n;
END $$;
\clients 1 1
INSERT INTO t (n) VALUES (1), (2) RETURNING id
SELECT counted('ab')
\expect quiet
\counts undecidable=0
