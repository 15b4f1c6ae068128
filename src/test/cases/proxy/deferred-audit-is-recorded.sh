# Simple writes outside a block fire a deferred trigger that stores current_query(). Some raise a notice or fail there, and several sessions share a row.
# Right: clients and the audit get what they do directly, the capture has no gap, an unchanged server no mismatch, and a real change is found.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "${LOGGING-$ROWS}"
twins <<'SQL'
CREATE TABLE account (id serial PRIMARY KEY, cents int); CREATE TABLE audit (id serial PRIMARY KEY, statement text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  IF NEW.cents < 0 THEN RAISE 'overdrawn'; ELSIF NEW.cents = 0 THEN RAISE NOTICE 'empty'; END IF;
  INSERT INTO audit (statement) VALUES (current_query()); RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER note AFTER INSERT OR UPDATE ON account INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION pay() RETURNS int LANGUAGE sql AS 'UPDATE account SET cents = 6 WHERE id = 2 RETURNING cents';
SQL
cluster; trigger start
same_as_direct <<'PY'
client = connect()
for query in ("INSERT INTO account (cents) VALUES (5)", "INSERT INTO account (cents) VALUES (7), (0) RETURNING id", "UPDATE account SET cents = -1 WHERE id = 1",
              "INSERT INTO account VALUES (1, 1)", "UPDATE account SET cents = 1 WHERE id = 99", "SELECT pay()", "DO 'BEGIN PERFORM pay(); END'",
              "PREPARE change AS UPDATE account SET cents = 9 WHERE id = 3", "EXECUTE change", "SET default_transaction_isolation = 'repeatable read'",
              "UPDATE account SET cents = 8 WHERE id = 3", "UPDATE account SET"):
    print(attempt(client, query), client.statusmessage, client.description and client.fetchall(), client.connection.info.transaction_status)
print(client.connection.notices, attempt(client, "CLOSE reprise_answer"))
def deposit():
    session = connect()
    for _ in range(50):
        session.execute("UPDATE account SET cents = cents + 1 WHERE id = 1 RETURNING cents")
[result() for result in [meanwhile(deposit) for _ in range(4)]]
print(value("SELECT cents FROM account WHERE id = 1"), value("SELECT array_agg(DISTINCT statement) FROM audit"))
PY
[ -z "${CONTROL:-}" ] || exit 0
stop; unchanged
caught -c 'ALTER TABLE account ADD CHECK (cents <> 5) NOT VALID'
