# An insert of two rows waits after its first serial key, and another session draws one meanwhile. The rows are read, and then deleted.
# Right: `consistent`. CONTROL=1 keeps the rows.
# Cause: a probe shows only the last key, and without row changes only the last rows show the others. Seed 3 of GeneratedWorkloadIT has such inserts.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, code int UNIQUE)'
clients <<'PY'
start()
run(b, 'BEGIN', 'INSERT INTO parcel (code) VALUES (1)')
inserter = behind(a, 'INSERT INTO parcel (code) VALUES (1), (2)')
run(b, 'INSERT INTO parcel (code) VALUES (3)', 'ROLLBACK')
inserter.join()
run(a, 'SELECT * FROM parcel ORDER BY code')
if TRIGGER: run(a, 'DELETE FROM parcel')
PY
expect consistent
