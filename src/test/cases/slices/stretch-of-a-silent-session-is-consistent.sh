# A session connects through a gateway and runs nothing, while the real work passes no gateway. A whole replay is `inconclusive`, since it
# has no request to compare. A stretch over the same capture is `consistent`. Right: `inconclusive`. Promise: R7.
# Cause: Verdicts.unsure spared each slice of a sliced run that rule, and took a stretch for one.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
export DIRECT
clients <<'PY'
start()
assert not a.connection.pgconn.prepare(b'all', b'TABLE parcel').error_message
psycopg.connect(os.environ['DIRECT'], autocommit=True).execute('INSERT INTO parcel VALUES (1)')
if not TRIGGER: run(a, 'TABLE parcel')
PY
verdict=$(when inconclusive consistent)
expect "$verdict"
expect "$verdict" --slices 2
expect "$verdict" --from 1
trigger grep -q 'no request to compare' "$W/run.json" || fail "the verdict has another reason"
