# Production's store is two thirds full. In the capture a client purges the old rows, and then loads as many new ones, so it is never fuller.
# The test store has the same heap, and a whole replay is consistent (CONTROL=1). A replay with `--from` cannot reach its cut: it is refused as "the store is full",
# or a test store node runs out of heap. `--slices 4` fails likewise.
# Right: `consistent`, since the rows at the cut fit.
# Promise: L7, L1, R2
# Cause: StateLoad loads the base, and then the net changes newest first. So the new rows arrive before the deletions of the old ones, and
# RowRoom.load refuses once the two together pass the limit. A table whose rows turn over does that to any store that is over half full.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
q "$GW" -c 'CREATE TABLE parcel (id int PRIMARY KEY, label text)' || fail "set-up: no table"
load() {
  sessions "$GW" <<PY || fail "set-up: production did not take the rows"
import os
for n in range($1, $1 + 52_000, 100):
    with a.copy("COPY parcel FROM STDIN") as copy:
        copy.write("".join(f"{n + i}\t{os.urandom(1000).hex()}\n" for i in range(100)))
PY
}
load 0
start
for n in $(seq 1000 1000 52000); do echo "DELETE FROM parcel WHERE id < $n;"; done | q "$GW" -v ON_ERROR_STOP=1 || fail "set-up: no purge"
load 100000
repeat 10 'SELECT label FROM parcel WHERE id = 10000@' | q "$GW" >/dev/null
stop
from=$(($(r capture show c --json | jq .requests) - 5))
[ -n "${CONTROL:-}" ] || options="--from $from"
replay_unless_a_heap_fills --speed max ${options:-}
