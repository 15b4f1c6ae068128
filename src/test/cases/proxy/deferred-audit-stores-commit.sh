# Right: an audit trigger stores the same rows on production while a capture records as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE account (id int PRIMARY KEY, cents int); INSERT INTO account VALUES (1, 0); CREATE TABLE audit (statement text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER note AFTER UPDATE ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION pay() RETURNS void LANGUAGE sql AS 'UPDATE account SET cents = 6';
SQL
recording
same_as_direct <<'PY'
connect().execute("UPDATE account SET cents = 5 WHERE id = 1")
print("the audit row is", value("TABLE audit"))
client = connect()
for query in ("SELECT pay()", "SELECT 1; UPDATE account SET cents = 7", "BEGIN; UPDATE account SET cents = 8; COMMIT",
              "DO 'BEGIN PERFORM pay(); END'", "PREPARE change AS UPDATE account SET cents = 9", "EXECUTE change"):
    client.execute(query)
print(value("SELECT array_agg(statement) FROM audit"))
PY
