# With row changes, production is restarted (MODE=immediate: crashes) just after a transaction of 3 s has committed an insert with a uuid default.
# Right: no mismatch. With CONTROL=1 it commits 3 s earlier.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
LOGICAL='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
servers "$LOGICAL"
setup -c 'CREATE TABLE login (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid()); CREATE TABLE t (n int)'
cluster
start_g
export CRASH="runuser -u postgres -- $OLD/pg_ctl -s -D $W/production -m ${MODE:-fast} stop"
cd "$W"
sessions "$GW" <<'PY' || fail "set-up: the clients"
import os
def others(seconds):
    for i in range(10 * seconds):
        b.execute("INSERT INTO t VALUES (1)")
        time.sleep(0.1)
others(20)  # A shorter capture is salvaged without its row changes.
a.execute("BEGIN")
a.execute("INSERT INTO login (id) VALUES (1)")
if os.environ.get("CONTROL"):
    a.execute("COMMIT")
others(3)
if not os.environ.get("CONTROL"):
    a.execute("COMMIT")
os.system(os.environ["CRASH"])
PY
start_server "$OLD" production "$PP" "$LOGICAL"
stop_g production_lost
salvage
expect 'consistent|inconclusive'
