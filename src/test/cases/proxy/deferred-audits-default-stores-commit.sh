# Right: a deferred audit trigger from before the start stores the same rows on production while a capture records as it does directly
# Takes: plain use: an audit table with `statement text DEFAULT current_query()`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE account (id int PRIMARY KEY, cents int); INSERT INTO account VALUES (1, 0);
CREATE TABLE audit (account int, statement text DEFAULT current_query());
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit (account) VALUES (NEW.id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER UPDATE ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
CREATE TABLE bill (cents int); INSERT INTO bill VALUES (0);
CREATE FUNCTION quote() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (0, current_query()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER quote AFTER UPDATE ON bill INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION quote();
CREATE FUNCTION pay() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'UPDATE bill SET cents = 6'; END $$;
SQL
recording
same_as_direct <<'PY'
connect().execute("UPDATE account SET cents = 5 WHERE id = 1")
print("the audit row is", value("SELECT statement FROM audit"))
connect().execute("SELECT pay()")
print("and that of a dynamic write", value("SELECT statement FROM audit WHERE account = 0"))
PY
