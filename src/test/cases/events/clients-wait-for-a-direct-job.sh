# A job past the gateways drops a partition and refreshes a view, which changes no row. A client's insert and its read wait for the job's locks,
# and end before the next statement takes a snapshot. Right: each follows the job, and the unchanged server is consistent.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE TABLE reading (week int, id int, PRIMARY KEY (week, id)) PARTITION BY LIST (week);
CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1);
CREATE TABLE reading_2 PARTITION OF reading FOR VALUES IN (2);
CREATE TABLE reading_3 PARTITION OF reading FOR VALUES IN (3);
INSERT INTO reading VALUES (1, 0), (2, 0), (3, 0), (1, 1);
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM reading;
SQL
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import os
from _wait import waits
job = psycopg.connect(os.environ["DIRECT"])
def behind(upkeep, statement):
    job.execute(upkeep)
    waiter = threading.Thread(target=a.execute, args=[statement])
    waiter.start(); waits(a, "Lock"); job.commit(); waiter.join()
for week, level in (1, "READ COMMITTED"), (2, "REPEATABLE READ"):
    a.execute(f"BEGIN ISOLATION LEVEL {level}"); a.execute("SELECT 1")
    behind(f"DROP TABLE reading_{week}", f"DO $$ BEGIN INSERT INTO reading VALUES (3, {week}); END $$")
    b.execute("SELECT count(*) FROM reading")
    a.execute("COMMIT")
a.execute("PREPARE total AS TABLE total")
behind("REFRESH MATERIALIZED VIEW total", "EXECUTE total")
assert a.fetchone() == (3,)
b.execute("SELECT count(*) FROM reading")
PY
stop
expect consistent
