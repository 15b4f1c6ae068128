# Behind PgBouncer in session mode, an application has opened as many spare sessions as the pool has connections. Unused, they take none.
# Right: a start leaves them alone, so a working client is served.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
for s in "$DIRECT" "$SERVER"; do q "$s" -c 'CREATE ROLE web LOGIN'; done
pooler; echo '"web" ""' >>"$W/users"; echo 'query_wait_timeout = 10' >>"$W/pooler.ini"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "$POOLER"
web=${GW/postgres@/web@}
works() { q "$web" -c 'SELECT 1' >"$W/client" 2>&1; }
works || fail "set-up: $(cat "$W/client")"
# As many as PgBouncer's default pool has.
"$PY" - "$web" "$W" <<'PYTHON' &
import os, psycopg, sys, time
spare = [psycopg.connect(sys.argv[1]) for _ in range(20)]
open(sys.argv[2] + "/connected", "w")
while os.path.exists(sys.argv[2] + "/connected"): time.sleep(.1)
PYTHON
await test -f "$W/connected"
works || fail "set-up: $(cat "$W/client")"
trigger start
works || { q "${POOLER%/*}/pgbouncer" -c 'SHOW POOLS' | grep web; during=$(head -1 "$W/client"); }
trigger r capture abort c
works || after=$(head -1 "$W/client")
rm "$W/connected"
[ -z "${during:-}${after:-}" ] || fail "a client failed while recording (${during:-no}), and afterwards (${after:-no})"
