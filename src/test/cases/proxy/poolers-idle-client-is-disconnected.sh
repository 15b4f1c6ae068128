# Right: an idle client keeps its connection while a capture records, as it does directly.
# Takes: PgBouncer in transaction mode, a client of ANOTHER database, and that pool busy for longer than query_wait_timeout (default 120 s, here 2 s).
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; q "${DIRECT%/*}/postgres" -c 'CREATE DATABASE reports'
pooler "reports = host=127.0.0.1 port=$PP dbname=reports pool_mode=transaction pool_size=1"
q "${POOLER%/*}/pgbouncer" -c 'SET query_wait_timeout = 2'
cluster "$POOLER"; trigger start
for round in 1 2 3; do
sessions "${GW/\/app//reports}" <<'PY' || lost=$((${lost:-0} + 1))
b.execute("SELECT 1")
time.sleep(0.3)
a.execute("SELECT 1")
b.execute("SELECT pg_sleep(4)")  # All the while a is idle, and waits for nothing.
try:
    a.execute("SELECT 2")
except psycopg.OperationalError as error:
    sys.exit(str(error).splitlines()[0])
PY
done
[ -z "${lost:-}" ] || fail "an idle client of another database lost its connection in $lost of 3 rounds: $(grep -m1 -o 'closing because: query_wait.*' "$W/pooler.log")"
