# Right: a bypassing job's detach is repeated where it committed, or is a doubt.
# Takes: plain use: the usual retention job, which detaches a partition, archives it and drops it, while a client reads the parent.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id); CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10); INSERT INTO scan VALUES (1, 1)'
setup -c 'CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (10) TO (20)'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
direct.execute('ALTER TABLE scan DETACH PARTITION scan_1')
assert a.execute('SELECT count(*) FROM scan').fetchone() == (0,)
if triggered: direct.execute('DROP TABLE scan_1')
a.execute('SELECT count(*) FROM scan')
P
stop; unchanged
