# Right: an unchanged server gives no regression: xmin is either handled as a row's version or in doubt (B3; postgres-events.md).
# Takes: plain use: xmin as the row's version in statements made by SQL's PREPARE.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0)'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
read, write = 'SELECT xmin, n FROM item WHERE id = 1', 'UPDATE item SET n = n + 1 WHERE id = 1 AND xmin = '
if triggered: a.execute('PREPARE load AS ' + read); a.execute(f'PREPARE save (xid) AS {write} $1')
seen, _ = a.execute('EXECUTE load' if triggered else read).fetchone()
assert a.execute(f"EXECUTE save ('{seen}')" if triggered else f"{write} '{seen}'").rowcount == 1
P
stop; unchanged
