# A pipeline has an empty statement, or only a comment, and then VACUUM. Both succeed. In a replay on an unchanged server, VACUUM fails with 25001.
# Right: the run is consistent. Promise: B3.
# Cause: the empty statement is recorded in VACUUM's transaction, which the replay then runs in a block.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE t (n int)'
cluster
start
cat "${CASES_LIB%/*}/_wire.py" - >"$W/raw.py" <<'PY'
import os
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
print(wire.say(b"" if os.environ.get("CONTROL") else ran("-- nothing"), ran("VACUUM t"), SYNC))
print(value("SELECT count(*) FROM t"))
PY
same_as_direct <"$W/raw.py"
stop
expect consistent
