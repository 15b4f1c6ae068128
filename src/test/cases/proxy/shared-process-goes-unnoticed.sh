# Behind PgBouncer, one session's SET reaches another's read: through two gateways, and through one by a session that only sets.
# Right: each such capture has a gap. In session mode, sessions that follow each other through both gateways make none.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
GATEWAYS=2
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE web LOGIN; CREATE ROLE shop LOGIN'; done
pooler; printf '"%s" ""\n' web shop >>"$W/users"; printf '[users]\nweb = pool_mode=transaction\n' >>"$W/pooler.ini"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "$POOLER"
urls=("$(node production-gateway-1 url)" "$(node production-gateway-2 url)")
clients() { { echo 'import psycopg, sys'
  echo 'def connect(gateway, user): return psycopg.connect(sys.argv[gateway], user=user, autocommit=True, prepare_threshold=None)'
  cat; } | "$PY" - "${urls[@]}" || fail "a client failed"; }
start
clients <<'PY'
from concurrent.futures import ThreadPoolExecutor
def visit(n):
    with connect(1 + n % 2, "shop") as session:
        for sql in "SELECT 1", "SET work_mem = '5MB'", "SELECT 2": session.execute(sql)
list(ThreadPoolExecutor(4).map(visit, range(200)))
PY
stop
# has_a_gap NAME: the Python on standard input runs in a capture of that name.
has_a_gap() {
  r capture start "$1" >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
  clients
  r capture stop "$1" >"$W/stop.log" 2>&1
  grep -q 'a pooler shares' "$W/stop.log" || fail "no gap in $1: $(head -1 "$W/stop.log")"
}
has_a_gap two-gateways <<'PY'
a, b = connect(1, "web"), connect(2, "web")
a.execute("SELECT 1"); b.execute("SET bytea_output = escape"); b.execute("SELECT 2")
assert a.execute("SELECT 'a'::bytea::text").fetchone() == ("a",)
PY
has_a_gap only-sets <<'PY'
a, b = connect(1, "web"), connect(1, "web")
b.execute("SET bytea_output = hex"); a.execute("SELECT 1"); b.execute("SET bytea_output = escape")
assert a.execute("SELECT 'a'::bytea::text").fetchone() == ("a",)
PY
