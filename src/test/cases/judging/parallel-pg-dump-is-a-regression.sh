# Right: a backup with `pg_dump -j 2` through the gateway gives no mismatch on an unchanged server.
# Cause: Sender.runUnlessItFails runs a request in doubt under a savepoint, where pg_export_snapshot() fails with 25001. Its doubt does not excuse that error.
# Takes: plain use. Any client that exports a snapshot will do.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)'
cluster; start
q "$GW" -c 'INSERT INTO a VALUES (2)'
"$OLD/pg_dump" -Fd $(trigger echo -j 2) -f "$W/dump" "$GW" || fail "pg_dump failed through the gateway"
stop
# Nothing is changed. Only a run that restores the base itself, on production's version, excuses the error.
change -c 'SELECT 1'
expect 'consistent|inconclusive'
