# On PostgreSQL 18, a simple query that needs no probe follows a Bind with no Sync. While a capture records, it runs in a block and leaves that open.
# Right: as on a direct connection, and with no gap. Nor is there one if a query ends its client's pipeline, or runs in a real block. Promise: X2.
# Cause: the Bind's probes open an implicit block.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c 'CREATE TABLE t (n int)'
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
add = "INSERT INTO t VALUES (1)"
for ahead in bound("SELECT 1", "p"), bound("SELECT 1", "p") + ran(""):
    for sql in "SET work_mem = '8MB'", "NOTIFY news", "LOCK t", "", "VACUUM t", add:
        print(wire.say(ahead, simple(sql)))
    for mode in "READ ONLY", "ISOLATION LEVEL SERIALIZABLE":
        print(wire.say(ahead, simple(f"SET TRANSACTION {mode}")), wire.say(simple(add)))
print(wire.say(bound("SELECT 1", "p"), simple("BEGIN")), wire.say(execute("p"), simple("COMMIT")))
for sql in "COMMIT", "ROLLBACK", f"{add}; {add}":
    print(wire.say(ran(add), simple(sql)))
print(wire.say(ran(add), simple("BEGIN")), wire.say(simple("ROLLBACK")))
print(wire.say(ran("BEGIN"), simple(add)), wire.say(ran("COMMIT"), simple(add)))
print(wire.say(ran("DISCARD ALL"), simple(add)))
print(wire.say(ran(add), parse("", "wrong"), simple(add), SYNC))
print(wire.say(bound("SELECT 1", "p"), ran(""), ran("VACUUM t"), SYNC))
wire.close()
print(value("SELECT count(*) FROM t"))
PY
same_as_direct <"$W/raw.py"
trigger stop
trigger expect consistent
