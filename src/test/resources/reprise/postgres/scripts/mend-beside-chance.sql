-- Each statement writes one price beside a value of chance, and a changed price is its mismatch.
\with row-changes
\schema
CREATE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 2';
CREATE TABLE t (id int PRIMARY KEY, kg int, cents int, at timestamptz, day date GENERATED ALWAYS AS ((at AT TIME ZONE 'UTC')::date) STORED);
INSERT INTO t SELECT i, i FROM generate_series(1, 9) i;
CREATE TABLE log (cents int, at timestamptz); INSERT INTO log SELECT 0 FROM generate_series(1, 50000);
CREATE TABLE keyless (kg int, cents int, at timestamptz); ALTER TABLE keyless REPLICA IDENTITY FULL;
INSERT INTO keyless VALUES (1), (1), (2);
CREATE TABLE job (id uuid PRIMARY KEY, cents int);
CREATE TABLE queued (queue int, id uuid, cents int, PRIMARY KEY (queue, id)) PARTITION BY LIST (queue);
CREATE TABLE queued_1 PARTITION OF queued FOR VALUES IN (1);
CREATE TABLE stamped (id serial PRIMARY KEY, cents int, at timestamptz); INSERT INTO stamped DEFAULT VALUES;
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW IS DISTINCT FROM OLD THEN NEW.at := coalesce(clock_timestamp()); END IF; RETURN NEW; END $$;
CREATE TRIGGER stamp BEFORE INSERT OR UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE FUNCTION trim_cents() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW IS DISTINCT FROM OLD THEN NEW.cents := abs(NEW.cents); END IF; RETURN NEW; END $$;
CREATE TRIGGER absolute BEFORE UPDATE ON stamped FOR EACH ROW EXECUTE FUNCTION trim_cents();
CREATE TABLE audited (id int PRIMARY KEY, kg int);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO log VALUES (price(NEW.kg), coalesce(clock_timestamp())); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON audited FOR EACH ROW EXECUTE FUNCTION audit();
CREATE FUNCTION bill(which int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE began timestamptz; BEGIN
  began := clock_timestamp(); UPDATE t SET cents = price(kg), at = began WHERE id = which; END $$;
CREATE FUNCTION charge(which int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE began timestamptz := clock_timestamp(); BEGIN
  UPDATE t SET cents = price(kg), at = began WHERE id = which; END $$;
\clients 1 1
UPDATE t SET cents = price(kg), at = coalesce(clock_timestamp()) WHERE id = 1 RETURNING at
UPDATE t SET (at, cents) = (coalesce(clock_timestamp()), price(v.kg)) FROM (VALUES (2, 7)) v (id, kg) WHERE v.id = t.id
UPDATE t SET cents = price(kg), at = coalesce(clock_timestamp()) WHERE id = 3 AND random() < 2
INSERT INTO t VALUES (10, 1, price(1), coalesce(clock_timestamp()))
INSERT INTO t SELECT id + 20, kg, price(kg), coalesce(clock_timestamp()) FROM t ORDER BY id
INSERT INTO t (id, at) VALUES (4, coalesce(clock_timestamp())) ON CONFLICT (id) DO UPDATE SET cents = price(t.kg), at = excluded.at
INSERT INTO log VALUES (price(1), coalesce(clock_timestamp())), (7, coalesce(clock_timestamp()))
UPDATE keyless SET cents = price(kg), at = coalesce(clock_timestamp())
INSERT INTO job VALUES (coalesce(gen_random_uuid()), price(1)) ON CONFLICT DO NOTHING
UPDATE stamped SET cents = price(1) WHERE id = 1
INSERT INTO stamped (cents) VALUES (price(2))
INSERT INTO audited VALUES (1, 1)
WITH done AS (UPDATE t SET cents = price(kg), at = coalesce(clock_timestamp()) WHERE id = 8 RETURNING *) SELECT json_agg(done) FROM done
INSERT INTO queued SELECT t.id, j.id, price(kg) FROM (SELECT gen_random_uuid() AS id, 1 AS queue) j JOIN t ON t.id = j.queue ON CONFLICT DO NOTHING RETURNING id
UPDATE t SET cents = j.cents, at = j.at FROM (SELECT clock_timestamp() AS at, price(4) AS cents) j WHERE id = 9
SELECT bill(5)
SELECT * FROM charge(6)
DO $$ BEGIN UPDATE t SET cents = price(kg), at = clock_timestamp() WHERE id = 7; END $$
UPDATE t SET at = coalesce(clock_timestamp()) WHERE price(kg) > 16
SELECT *, (SELECT sum(cents) FROM log) FROM t, job, stamped, keyless
\accept
\expect consistent
\again
\accept
\test
CREATE OR REPLACE FUNCTION price(kg int) RETURNS int LANGUAGE sql AS 'SELECT kg * 3'
\expect regressions
\counts mismatches=19
