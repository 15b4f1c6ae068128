# A retention job that bypasses the gateways detaches a partition, and later drops it together with one that is still attached. A client reads the parent in between.
# Right: `consistent`. CONTROL=1 drops them one by one.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup <<'SQL'
CREATE TABLE scan (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES FROM (0) TO (10);
CREATE TABLE scan_2 PARTITION OF scan FOR VALUES FROM (10) TO (20);
CREATE TABLE scan_rest PARTITION OF scan DEFAULT;
INSERT INTO scan VALUES (1, 1), (11, 1), (21, 1);
SQL
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
# This tells other sessions of the default partition too, which stays attached.
direct.execute('ALTER TABLE scan DETACH PARTITION scan_1')
assert a.execute('SELECT count(*) FROM scan').fetchone() == (2,)
for tables in ['scan_1', 'scan_rest'] if os.environ.get('CONTROL') else ['scan_1, scan_rest']:
    direct.execute('DROP TABLE ' + tables)
a.execute('SELECT count(*) FROM scan')
P
stop; unchanged
