# Right: a query that only makes a large object gives it production's OID (docs/postgres-restore.md "What a replay alters"), so an unchanged server can pass.
# Cause: NewLargeObject.callIn knows only `SELECT f(…) [AS name]`.
# Takes: plain use: a driver that calls functions as `SELECT * FROM f(…)`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, body oid)'
cluster; start
FORM=$(when 'SELECT * FROM ' 'SELECT ') sessions "$GW" <<'PY' || fail "set-up: the client failed"
import os
def call(function, *values): return a.execute(os.environ['FORM'] + function, values).fetchone()[0]
with a.connection.transaction():
    body = call('lo_create(%s::oid)', 0); handle = call('lo_open(%s::oid, 131072)', body)
    call('lowrite(%s, %s)', handle, b'a page'); call('lo_close(%s)', handle)
    a.execute('INSERT INTO scan VALUES (1, %s)', [body])
b.execute('SELECT count(*) FROM scan')
PY
stop; passes
