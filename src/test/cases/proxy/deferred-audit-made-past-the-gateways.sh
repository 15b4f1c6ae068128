# A session that bypasses the gateways makes a deferred trigger that stores current_query(), during a capture. Right: it stores a simple write's text, as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE account (cents int); CREATE TABLE audit (statement text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (current_query()); RETURN NULL; END';
SQL
recording
same_as_direct <<'PY'
import os
connect(port=psycopg2.extensions.parse_dsn(os.environ["DIRECT"])["port"]).execute("CREATE CONSTRAINT TRIGGER note AFTER INSERT ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()")
connect().execute("INSERT INTO account VALUES (5)")
print(value("TABLE audit"))
PY
