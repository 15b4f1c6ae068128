# An insert fails a CHECK on `age`. The table has a serial key, which an AFTER trigger copies to an audit table. With the CHECK loosened the insert
# succeeds, and the run is `inconclusive`. The control has no trigger.
# Right: `regressions`, since no value of the key changes that error. Promises B2 and B9.
# Cause: Spares.mayUpsetATrigger counts every trigger that reads the key, though an AFTER trigger never ran for the failed row.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE TABLE driver (id serial PRIMARY KEY, age int CONSTRAINT adult CHECK (age >= 18));
CREATE TABLE audit (driver int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END';
SQL
trigger setup -c 'CREATE TRIGGER note AFTER INSERT ON driver FOR EACH ROW EXECUTE FUNCTION note()'
capture -c 'INSERT INTO driver (age) VALUES (20)' -c 'INSERT INTO driver (age) VALUES (17)'
change -c 'ALTER TABLE driver DROP CONSTRAINT adult, ADD CONSTRAINT adult CHECK (age >= 16)'
expect regressions
