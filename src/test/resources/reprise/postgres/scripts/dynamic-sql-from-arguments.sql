-- A trigger's dynamic SQL is read if its table comes from the trigger's arguments, also through variables. It then puts nothing in doubt.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, n int); CREATE TABLE parcel_audit (op text, id int); CREATE TABLE tariff (cents int);
INSERT INTO tariff VALUES (5);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE target text := TG_ARGV[1]; command text;
BEGIN
  command := format('INSERT INTO %I.%I VALUES ($1, $2)', TG_ARGV[0], target);
  EXECUTE command USING TG_OP, NEW.id;
  RETURN NULL;
END $$;
CREATE TRIGGER audit AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION audit(public, 'parcel_audit');
CREATE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n';
\clients 1 1
@reader SELECT 1
SELECT pg_sleep(0.3)
INSERT INTO parcel VALUES (1, 1)
@reader SELECT shown(count(*)) FROM parcel_audit
SELECT shown(cents) FROM tariff
\expect consistent
\again
\test
CREATE OR REPLACE FUNCTION shown(n bigint) RETURNS bigint LANGUAGE sql AS 'SELECT n + 1'
\expect regressions
\counts mismatches=2
