# One read-only transaction is open across a cut, and a job then updates 60 MB of rows, in commits of 100 kB. The rows fill a third of the store's share, and the
# test store has production's heap. With `--slices 2` a test store node runs out of heap once the first slice has ended. The same slice, run with
# `--from` and `--until`, is consistent. Right: `consistent`, as when the transaction ends at once (CONTROL=1).
# Promise: L1, R2, S5
# Cause: SliceEnd.rewind limits a tail in requests, not bytes. Undo.of then reads every row that the tail changed in one call a table,
# and TestStore.rewind writes them all back in one commit.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_store-replays.sh"
small_store 256
q "$GW" -c 'CREATE TABLE parcel (id int PRIMARY KEY, label text)' || fail "set-up: no table"
sessions "$GW" <<PY || fail "set-up: production did not take the rows"
import os
for n in range(0, 30_000, 100):
    with a.copy("COPY parcel FROM STDIN") as copy:
        copy.write("".join(f"{n + i}\t{os.urandom(1000).hex()}\n" for i in range(100)))
PY
start
sessions "$GW" <<PY || fail "set-up: the clients failed"
for n in range(1300):
    a.execute("SELECT id FROM parcel WHERE id = %s", (n,))
    if n == 100:
        b.execute("BEGIN")
        b.execute("SELECT 1")
        if "${CONTROL:-}":
            b.execute("COMMIT")
for n in range(0, 30_000, 50):
    a.execute("UPDATE parcel SET label = label || '.' WHERE id >= %s AND id < %s", (n, n + 50))
b.execute("COMMIT")
PY
stop
replay_unless_a_heap_fills --speed max --slices 2
