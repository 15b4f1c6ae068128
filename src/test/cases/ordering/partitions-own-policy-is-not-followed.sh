# Right: no mismatch. A partition's own policy decides what a read of that partition sees, so the read follows an update of the policy's column.
# Takes: plain use: a policy with a subquery on a partition that is read by name, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; role clerk
table=$(when parcel_rest parcel)
setup <<SQL
CREATE TABLE parcel (id int PRIMARY KEY, depot int, grams int) PARTITION BY RANGE (id);
CREATE TABLE parcel_rest PARTITION OF parcel DEFAULT;
CREATE TABLE allowed (depot int);
INSERT INTO allowed VALUES (1); INSERT INTO parcel VALUES (1, 1, 500);
GRANT SELECT ON $table, allowed TO clerk;
ALTER TABLE $table ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON $table USING (EXISTS (SELECT FROM allowed a WHERE a.depot = $table.depot));
SQL
clients <<PY
start()
run(a, 'SELECT pg_sleep(2)', 'UPDATE parcel SET depot = 2 WHERE id = 1')
run(login('clerk'), 'SELECT grams FROM $table WHERE id = 1')
PY
no_false_alarm 0
