# A client loads rows in batches, and purges all but one in 64 after each batch. The rows that stay take a seventh of the store's share, by
# its own count, and yet its nodes run out of heap. They do so again at each start, so every confirmed commit is out of reach.
# Right: the store goes on, or refuses a commit with 53200. With CONTROL=1 the purge keeps as many rows, side by side.
# Promise: S1, S5
# Cause: RowTree never merges leaves, and a Leaf has arrays of 800 bytes for its 64 slots even if one row is left. RowSizes counts 30 bytes for that row.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_small-store.sh"
small_store 48 512
q "$GW" -c 'CREATE TABLE event (id int PRIMARY KEY)' || fail "set-up: no table"
until_a_store_node_dies 200 "$PY" - "$GW" "${CONTROL:-}" <<'PY'
import psycopg, sys
session = psycopg.connect(sys.argv[1], autocommit=True).cursor()
BATCH = 12_800
for first in range(0, 6_400_000, BATCH):
    with session.copy("COPY event FROM STDIN") as copy:
        copy.write("\n".join(map(str, range(first, first + BATCH))))
    purged = f"id >= {first + BATCH // 64}" if sys.argv[2] else f"id >= {first} AND id % 64 <> 0"
    session.execute(f"DELETE FROM event WHERE {purged}")
PY
gone=$(dead)
[ -n "$gone" ] || { echo "all nodes run, with $(q "$GW" -c 'SELECT count(*) FROM event') rows"; exit 0; }
grep -aho 'OutOfMemoryError.*' "$W"/cluster/logs/production-store* | head -1
timeout 40 "$REPRISE" up >/dev/null 2>&1
rows=$(timeout 20 psql -XAtq "$GW" -c 'SELECT count(*) FROM event' 2>&1)
fail "died: $gone. After up, not running: $(dead). Rows: ${rows:-no answer}"
