# On PostgreSQL 18, a pipeline binds a statement from PREPARE and a query. The first portal is gone for a simple FETCH, or behind a DO that might commit.
# Right: as on a direct connection, at worst with a gap. Promise: X2, X3.
# Cause: the gateway ends its probes' implicit block with a Sync, and knows only the portals that it records.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c 'CREATE TABLE t (n int)'
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
wire.say(simple("PREPARE add AS INSERT INTO t VALUES (1) RETURNING n"))
might = ran("DO 'BEGIN IF false THEN COMMIT; END IF; END'") + execute("x") + SYNC
for rest in simple("FETCH x"), might, message(b"C", b"Px\0") + might:
    print(wire.say(bind("x", "add"), bound("SELECT 1", "p"), rest), "rows:", value("SELECT count(*) FROM t"))
wire.close()
PY
same_as_direct <"$W/raw.py"
