# A client's link to the server breaks after its COMMIT has gone out. Without row changes that is a gap. Right: the gap blames the lost answer,
# and not a write that passed no gateway. Promise: C3.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_broken-links.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
link
start
CONTROL= clients <<'PY'
a = connect("shop")
a.execute("BEGIN")
a.execute("INSERT INTO t VALUES (1)")
fault("no-reply")
try:
    a.execute("COMMIT")
except psycopg.OperationalError:
    pass
PY
r capture stop c >"$W/stop.log" 2>&1
grep -q "never got the server's answer" "$W/stop.log" || fail "the stop says: $(grep -m1 '^ *gap ' "$W/stop.log" || tail -1 "$W/stop.log")"
