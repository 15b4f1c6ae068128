# A client stores documents of 850 kB, one at a time, until the store is full. It never gets 53200: a store node runs out of heap first.
# Right: "the store is full", and the store goes on, as it does with documents of 100 kB (CONTROL=1).
# Promise: S1, S5, S10
# Cause: each such row has a Leaf with an array of its own, a quarter larger than the row. G1 gives an array of over half a region whole regions (1 MiB up to a heap of 2 GiB,
# and 4 MiB at the default), so the row takes 2.5 times what RowSizes counts. Rows that "fit" in half the heap then take all of it.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_small-store.sh"
small_store 512 512
q "$GW" -c 'CREATE TABLE document (id int PRIMARY KEY, content bytea)' || fail "set-up: no table"
until_a_store_node_dies 100 "$PY" - "$GW" "$([ -n "${CONTROL:-}" ] && echo 100000 || echo 850000)" <<'PY'
import os, psycopg, sys
session = psycopg.connect(sys.argv[1], autocommit=True)
content = os.urandom(int(sys.argv[2]))
try:
    for n in range(100_000):
        session.execute("INSERT INTO document VALUES (%s, %b)", (n * 1000, content))
except psycopg.Error as error:
    print(f"after {n} rows: {error.sqlstate} {error}")
PY
gone=$(dead)
[ -n "$gone" ] || { echo "all nodes run"; exit 0; }
grep -aho 'OutOfMemoryError.*' "$W"/cluster/logs/production-store* | head -1
timeout 30 "$REPRISE" up >/dev/null 2>&1
fail "died: $gone. After up, a read gets: $(timeout 15 psql -XAtq "$GW" -c 'SELECT id FROM document WHERE id = 0' 2>&1 || echo no answer). Not running: $(dead)"
