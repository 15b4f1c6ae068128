-- A restore gives a table another OID.
\schema
CREATE TABLE t (n int); CREATE TABLE log (relid oid);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_RELID); RETURN NULL; END';
CREATE TRIGGER note AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION note();
\clients 1 1
INSERT INTO t VALUES (1)
TABLE log
\expect inconclusive
\counts mismatches=0
