# Right: no mismatch. A session's temporary table has the name of a lasting one, and a join through it must follow the commit to the row that it finds.
# Takes: something rare: SELECT … INTO TEMP under a lasting table's name, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<'SQL'
CREATE TABLE parcel (id int PRIMARY KEY, zone int);
CREATE TABLE rate (id int PRIMARY KEY, cents int);
INSERT INTO parcel VALUES (1, 1);
INSERT INTO rate VALUES (1, 10), (2, 20);
SQL
clients <<'PY'
start()
run(b, 'SELECT id, 2 AS zone INTO TEMP parcel FROM parcel' if TRIGGER else 'CREATE TEMP TABLE parcel AS SELECT id, 2 AS zone FROM parcel')
run(a, 'SELECT pg_sleep(2)', 'UPDATE rate SET cents = 25 WHERE id = 2')
run(b, 'SELECT cents FROM parcel JOIN rate ON rate.id = parcel.zone WHERE parcel.id = 1')
PY
no_false_alarm 0
