# Right: a write that production rolled back never takes effect in a replay.
# Takes: a reused ID: one transaction is rolled back directly, and a later one is prepared directly and committed through a gateway.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo 'max_prepared_transactions = 4' | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers "$ROWS"; setup -c 'CREATE TABLE item (id int PRIMARY KEY)'
cluster; start
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os
triggered = not os.environ.get('CONTROL')
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
for sql in 'BEGIN', 'INSERT INTO item VALUES (1)', "PREPARE TRANSACTION 'batch'": a.execute(sql)
direct.execute("ROLLBACK PREPARED 'batch'")
gid = 'batch' if triggered else 'retry'
for sql in 'BEGIN', 'INSERT INTO item VALUES (2)', f"PREPARE TRANSACTION '{gid}'": direct.execute(sql)
a.execute(f"COMMIT PREPARED '{gid}'"); a.execute('SELECT id FROM item')
P
stop; unchanged
