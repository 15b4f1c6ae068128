# On PostgreSQL 18, an Execute of a command that needs a transaction block follows an unused Bind. Directly, it warns or fails. While a capture records, it does neither.
# Right: as on a direct connection. Promise: X2.
# Cause: the Bind's probes open an implicit block.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers
twins -c 'CREATE TABLE t (n int)'
recording
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
for sql in "SET TRANSACTION READ ONLY", "LOCK t":
    print(wire.say(bound("SELECT 1", "p"), ran(sql), SYNC))
wire.close()
PY
same_as_direct <"$W/raw.py"
