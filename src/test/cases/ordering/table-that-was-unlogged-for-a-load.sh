# Right: no mismatch. A table is unlogged for a bulk update and logged again. A later read by value follows the commit that changed that value.
# Takes: something rare: SET UNLOGGED and SET LOGGED within one capture, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY, depot int)' -c 'INSERT INTO parcel VALUES (1, 1)'
clients <<'PY'
start()
if TRIGGER: run(a, 'ALTER TABLE parcel SET UNLOGGED')
run(a, 'UPDATE parcel SET depot = 2', 'ALTER TABLE parcel SET LOGGED')
run(a, 'SELECT pg_sleep(2)', 'UPDATE parcel SET depot = 3 WHERE id = 1')
run(b, 'SELECT count(*) FROM parcel WHERE depot = 2')
PY
no_false_alarm 0
