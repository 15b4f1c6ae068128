# A pipeline has an unused Bind, then an error or a write from PREPARE, and then a command that must come first. Directly, nothing is committed.
# While a capture records, the write is committed, or the command runs in spite of the error.
# Right: as on a direct connection, at worst with a gap. Promise: X2, X3.
# Cause: the gateway sent its Sync while replies were still due.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c "CREATE TABLE t (n int); CREATE PROCEDURE settle() LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (1); COMMIT; END'"
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
wire.say(simple("PREPARE add AS INSERT INTO t VALUES (2)"))
for unused in "SELECT 1", "INSERT INTO t VALUES (3)":
    for between in bind("", "add") + execute(""), parse("", "wrong"), execute("missing"), b"":
        for command in "ALTER SYSTEM RESET work_mem", "CALL settle()":
            print(wire.say(bound(unused, "p"), between, ran(command), SYNC), "rows:", value("SELECT count(*) FROM t"))
wire.close()
PY
same_as_direct <"$W/raw.py"
