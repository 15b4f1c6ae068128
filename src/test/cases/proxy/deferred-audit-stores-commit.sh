# Right: an audit trigger stores the same rows on production while a capture records as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE account (id int PRIMARY KEY, cents int); INSERT INTO account VALUES (1, 0); CREATE TABLE audit (statement text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER UPDATE ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
SQL
recording
same_as_direct <<'PY'
connect().execute("UPDATE account SET cents = 5 WHERE id = 1")
print("the audit row is", value("TABLE audit"))
PY
