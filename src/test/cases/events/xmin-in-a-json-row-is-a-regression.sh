# Right: a use of xmin that is not masked is in doubt, and never a mismatch (B3; undecidable.md).
# Takes: plain use: `row_to_json` over a subquery that selects xmin. USE=order shows `ORDER BY 1`, as a poller of changes has it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c 'CREATE TABLE item (id int PRIMARY KEY, n int); INSERT INTO item VALUES (1, 0), (2, 0), (3, 0)' -c 'UPDATE item SET n = 1 WHERE id = 1'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
if not triggered: a.execute('SELECT s.* FROM (SELECT id, n, xmin FROM item WHERE id = 1) s')
elif os.environ.get('USE') == 'order': a.execute('SELECT xmin::text::bigint, id FROM item ORDER BY 1, 2')
else: a.execute('SELECT row_to_json(s) FROM (SELECT id, n, xmin FROM item WHERE id = 1) s')
P
stop; unchanged
