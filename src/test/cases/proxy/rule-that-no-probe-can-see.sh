# Rules that return rows are made, bypassing the gateways, one while an EXECUTE waits for its lock. PUBLIC may not read the catalog of rules.
# Right: simple writes get those rows, as on a direct connection. Promise X2.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE a (n int); CREATE TABLE b (id serial, n int)' -c 'REVOKE SELECT ON pg_rewrite FROM PUBLIC'
recording
export PP
same_as_direct <<'PY'
import os
c, past = connect(), connect(port=os.environ["PP"])
def show(sql): print(attempt(c, sql), c.description and c.fetchall())
show("PREPARE add AS INSERT INTO a VALUES (1)")
past.execute("BEGIN; CREATE RULE answer AS ON INSERT TO a DO ALSO SELECT NEW.n")
waiting = meanwhile(lambda: show("EXECUTE add"))
await_waiters(1)
past.execute("CREATE RULE answer AS ON INSERT TO b DO ALSO SELECT NEW.n; COMMIT")
waiting()
show("INSERT INTO b (n) VALUES (2), (3)")
PY
