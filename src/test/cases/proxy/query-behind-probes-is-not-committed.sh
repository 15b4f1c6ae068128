# On PostgreSQL 18, a simple query goes to the server as it is, behind probes that no Sync has followed. Its client is told that it succeeded,
# but it is not committed, and is lost when the client leaves. The probes are those of a Bind, of an empty statement, or of the check for new rules.
# Right: as on a direct connection, at worst with a gap. Promise: X2, X3.
# Cause: a probe's Execute opens an implicit block, which a query of one statement does not end.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c "CREATE TABLE t (s text); CREATE TABLE ruled (s text); CREATE TABLE later (s text);
  CREATE RULE answer AS ON INSERT TO ruled DO ALSO (INSERT INTO t VALUES (NEW.s); SELECT NEW.s);
  CREATE FUNCTION add() RETURNS void LANGUAGE sql AS 'INSERT INTO t VALUES (''called'')'"
recording
export PP
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
import os
def session(*first):
    wire = Wire(psycopg2.connect(URL, sslmode="disable"))
    for sql in first:
        wire.say(simple(sql))
    return wire
def last(wire, *messages):
    heard = wire.say(*messages)
    wire.close()
    print(heard, "rows:", value("SELECT count(*) FROM t"))

unused = bound("SELECT 1", "p")
for ahead in unused, unused + ran(""), parse("s", "SELECT 1") + ran(""):
    last(session(), ahead, simple("INSERT INTO ruled VALUES ('rule')"))
    last(session("PREPARE add AS INSERT INTO ruled VALUES ('prepared')"), ahead, simple("EXECUTE add"))
    last(session(), ahead, fast_path(value("SELECT 'add'::regproc::oid")))
    for text in r"it\'s; odd", r"it\'s $1":
        last(session("SET standard_conforming_strings = off"), ahead, simple(f"INSERT INTO t VALUES ('{text}')"))
last(session(), unused, parse("", "wrong"), fast_path(value("SELECT 'add'::regproc::oid")), SYNC)

connect(port=os.environ["PP"]).execute("CREATE RULE answer AS ON INSERT TO later DO ALSO SELECT NEW.s")
last(session(), simple("INSERT INTO t VALUES ('plain')"))
last(session("PREPARE add AS INSERT INTO t VALUES ('plain')"), simple("EXECUTE add"))

# This statement ends all probing, in the middle of the pipeline.
last(session(), unused, parse("", "CREATE RULE r AS ON DELETE TO later DO ALSO SELECT 1"), simple("INSERT INTO t VALUES ('untapped')"))
PY
same_as_direct <"$W/raw.py"
