# A batch job walks a FOR UPDATE cursor. Another session updates a row that the job has not reached, and commits. Nobody waits on production.
# A replay on an unchanged server fetches and locks that row first, so the update waits for it and the run ends there.
# Right: the run reaches its end with no mismatch. Promise: B2, G2.
# Cause: the cursor's rows are stamped on its DECLARE. A FETCH, which takes the locks, touches no table, so it follows no other session's commit.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)'
cluster
start
sessions "$GW" <<PY || fail "set-up: a client failed"
a.execute("BEGIN")
a.execute("DECLARE job CURSOR FOR SELECT * FROM t ORDER BY id $(trigger echo FOR UPDATE)")
a.execute("FETCH job")
b.execute("SELECT count(*) FROM (SELECT generate_series(1, 10000000)) AS report")
b.execute("UPDATE t SET n = 1 WHERE id = 2")
a.execute("FETCH job")
a.execute("COMMIT")
PY
stop
no_false_alarm 0
