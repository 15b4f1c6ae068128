# A client's REPEATABLE READ transaction has its snapshot. A migration that passes no gateway then adds a rule that makes INSERTs return rows.
# That transaction's simple INSERT gets none of them. Right: it gets them, as on a direct connection. Promise X2.
# Cause: a check for new rules read the catalog under the client's snapshot, and the server applies the rules as they are now.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE a (n int)'
recording
export PP
same_as_direct <<'PY'
import os
c = connect()
c.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
connect(port=os.environ["PP"]).execute("CREATE RULE answer AS ON INSERT TO a DO ALSO SELECT NEW.n")
c.execute("INSERT INTO a VALUES (1)")
print(c.description and c.fetchall())
PY
