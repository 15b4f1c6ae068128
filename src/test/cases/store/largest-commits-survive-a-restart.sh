# Three commits of 43 MB are just under the limit of a store with heaps of 512 MiB. The cluster is then stopped and started, twice.
# Right: all are stored, and no node runs out of memory. Promises S5, S10.
. "$CASES_LIB"
store
heap 512 production-store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, body text)' || fail "set-up: no table"
"$PY" - "$GW" <<'PY' || fail "the rows were not stored"
import psycopg, sys
app = psycopg.connect(sys.argv[1], autocommit=True)
for first in range(0, 64500, 21500):
    with app.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("".join(f"{n}\t{'x' * 2000}\n" for n in range(first, first + 21500)))
PY
for _ in 1 2; do
  r down --allow-gap --disconnect >/dev/null 2>&1
  r up >/dev/null 2>&1
  rows=$(timeout 60 psql -XAtq "$GW" -c 'SELECT count(*) FROM t' 2>&1)
  ! full=$(grep -laE 'OutOf(Direct)?MemoryError' "$W"/cluster/logs/*) || fail "out of memory: $(basename -a -s .log $full | xargs)"
  [ "$rows" = 64500 ] || fail "the count gave: ${rows:-no answer}"
done
all_running
