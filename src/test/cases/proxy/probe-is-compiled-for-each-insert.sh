# A client has enable_nestloop = off, on a server with JIT, which is on by default. While a capture records, each of its INSERTs with a serial key takes about 200 ms
# of the server's CPU in place of 1 ms, and fails if its statement_timeout is less. Right: that setting does not change what the probes cost.
# Promise: X2, and the costs of probes in postgres-production.md. CONTROL=1 turns enable_hashjoin off instead.
# Cause: ProbeQuery.AFTER_DRAWS can only be planned with a nested loop, so its cost passes jit_optimize_above_cost, and the server compiles it for each run.
# Cores: 2, exclusive
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id serial PRIMARY KEY, n int)'
[ "$(q "$DIRECT" -c 'SELECT pg_jit_available()')" = t ] || { echo "this server has no JIT"; exit 0; }
cluster
start
sessions "$GW" <<'PY'
import os
def quickest(session):
    times = []
    for _ in range(20):
        began = time.monotonic()
        session.execute("INSERT INTO t (n) VALUES (1)")
        times.append(1000 * (time.monotonic() - began))
    return min(times)
b.execute(f"SET {'enable_hashjoin' if os.environ.get('CONTROL') else 'enable_nestloop'} = off")
usual, slow = quickest(a), quickest(b)
print(f"the quickest INSERT took {slow:.1f} ms with the setting, and {usual:.1f} ms without")
sys.exit(slow > 3 * usual + 20)
PY
