\schema
CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t SELECT i, 0 FROM generate_series(1, 20) i;
CREATE TABLE t_log (id serial PRIMARY KEY, v int, at timestamptz DEFAULT now());
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE format('INSERT INTO %I (v) VALUES ($1)', TG_TABLE_NAME || '_log') USING NEW.v; RETURN NULL; END $$;
CREATE TRIGGER log AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION log();
\clients 4 5
UPDATE t SET v = v + 1 WHERE id = :any
SELECT * FROM t_log
\expect consistent
