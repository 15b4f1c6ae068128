-- Messages come from rows that lie in another order, from commits, and from the server itself.
\schema
CREATE TABLE t (id serial PRIMARY KEY, v int); INSERT INTO t (v) SELECT generate_series(1, 5);
CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '% of % at %', TG_OP, NEW.id, now(); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tell();
CREATE TABLE u (id int PRIMARY KEY, v int); INSERT INTO u SELECT generate_series(1, 5);
CREATE TRIGGER soon AFTER UPDATE ON u FOR EACH ROW EXECUTE FUNCTION tell();
CREATE FUNCTION pay(int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE INFO 'paying'; RAISE 'short by %', $1; END $$;
\clients 1 2
UPDATE u SET v = 1
INSERT INTO t (v) VALUES (1)
BEGIN
INSERT INTO t (v) VALUES (2)
SET CONSTRAINTS ALL IMMEDIATE
COMMIT
SELECT pay(:round)
DROP TABLE IF EXISTS absent
\clients 1 2 preferQueryMode=simple
INSERT INTO t (v) VALUES (3)
INSERT INTO t (v) VALUES (4); UPDATE u SET v = 2
BEGIN; INSERT INTO t (v) VALUES (5); COMMIT
SELECT pay(:round)
DO $$ BEGIN RAISE NOTICE 'done'; END $$
\test
CREATE INDEX back ON u (id DESC); CLUSTER u USING back
\expect consistent P0001
