# Right: no mismatch. A commit's deferred foreign key check passes because another session has deleted the child meanwhile.
# Takes: plain use: a deferred key with ON UPDATE CASCADE and no action on delete, and a child deleted between the parent's DELETE and its COMMIT.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; setup <<SQL
CREATE TABLE route (id int PRIMARY KEY);
CREATE TABLE leg (id int PRIMARY KEY, route int REFERENCES route $(when 'ON UPDATE CASCADE' '') DEFERRABLE INITIALLY DEFERRED);
INSERT INTO route VALUES (1);
INSERT INTO leg VALUES (1, 1);
SQL
clients <<'PY'
start()
run(a, 'BEGIN', 'DELETE FROM route WHERE id = 1')
run(b, 'SELECT pg_sleep(2)', 'DELETE FROM leg WHERE id = 1')
run(a, 'COMMIT')
PY
no_false_alarm 0
