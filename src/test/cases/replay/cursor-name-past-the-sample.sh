# A pooled session reads 100 orders, each with a cursor over its lines from a function. It had opened one such cursor before the capture.
# A replay on an unchanged server reports the names of the later cursors as a regression. Right: no mismatch. Promise: B2, B3.
# Cause: replay/UnnamedPortals.returnedBy takes production's names from the result's first 2 KiB. Later ones keep the test server's numbers, and no doubt covers them.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders SELECT generate_series(1, 100);
  CREATE FUNCTION lines(id int) RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT id; RETURN c; END'"
cluster
orders=$(trigger echo 100)
sessions "$GW" <<PY || fail "set-up: the client failed"
import os, subprocess
a.execute("SELECT lines(1)")
subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True, capture_output=True)
a.execute("BEGIN")
a.execute("SELECT id, lines(id) FROM orders WHERE id <= ${orders:-10} ORDER BY id")
a.execute("COMMIT")
PY
stop
no_false_alarm 0
