# During a capture, a migration that passes no gateway adds rules that make writes return rows. A simple query through a gateway then gets none of them.
# Nor does one that updates pg_settings, whose own rule returns a row.
# Right: the client gets those rows, and each write runs once, as on a direct connection. Promises X2, X3.
# Cause: a gateway knew only the rules from the start and those of its clients, and restated the query as extended messages, for which the server drops a rule's rows.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE a (id serial, n int); CREATE TABLE b (n int); CREATE TABLE plain (n int)'
recording
export PP
same_as_direct <<'PY'
import os
c = connect()
past = connect(port=os.environ["PP"])
def show(sql):
    print(attempt(c, sql), c.description and c.fetchall(), c.statusmessage)
show("INSERT INTO a (n) VALUES (0)")
show("PREPARE add AS INSERT INTO a (n) VALUES (5)")
past.execute("BEGIN; CREATE RULE answer AS ON INSERT TO a DO ALSO SELECT NEW.n")
waiting = meanwhile(lambda: show("INSERT INTO a (n) VALUES (1)"))
await_waiters(1)
past.execute("COMMIT")
waiting()
show("INSERT INTO plain VALUES (1); INSERT INTO a (n) VALUES (2)")
show("INSERT INTO a (n) VALUES (3); SELECT 1 / 0")
show("BEGIN")
show("WITH v AS (SELECT 4 AS n) INSERT INTO plain SELECT n FROM v")
show("INSERT INTO a (n) VALUES (4)")
show("COMMIT")
show("EXECUTE add")
past.execute("CREATE RULE gone AS ON DELETE TO b DO INSTEAD (NOTIFY gone; SELECT 'kept'); CREATE VIEW v AS SELECT * FROM b")
show("DELETE FROM v")
show("UPDATE pg_settings SET setting = 'UTC' WHERE name = 'TimeZone'")
show("SELECT array_agg(ROW(id, n) ORDER BY id)::text, (SELECT count(*) FROM plain) FROM a")
PY
