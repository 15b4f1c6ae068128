# Production's URL leads to a PgBouncer with a user in each mode. Right: all clients get what they would with no capture.
# A capture of the user in session mode replays, and one of the others has a gap. Promise: X2, X3.
. "$CASES_LIB"
before_finish() { kill "$pooler"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE by_session LOGIN; CREATE ROLE by_transaction LOGIN; CREATE ROLE by_statement LOGIN'; done
setup -c 'CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0); GRANT ALL ON t TO PUBLIC'
printf '"%s" ""\n' postgres by_{session,transaction,statement} >"$W/users"
printf '%s\n' '[databases]' "app = host=127.0.0.1 port=$PP" '[users]' 'by_transaction = pool_mode=transaction' 'by_statement = pool_mode=statement' \
  '[pgbouncer]' listen_addr=127.0.0.1 "listen_port=$((PORT + 92))" auth_type=trust "auth_file=$W/users" unix_socket_dir= user=postgres \
  ignore_startup_parameters=extra_float_digits >"$W/pooler.ini"
pgbouncer "$W/pooler.ini" >"$W/pooler.log" 2>&1 &
pooler=$! POOLED=${DIRECT/$PP/$((PORT + 92))}
for _ in $(seq 300); do q "$POOLED" -c 'SELECT 1' >/dev/null 2>&1 && break; sleep 0.2; done
cluster "$POOLED"
work() {
  "$PY" - "$GW" "$@" <<'PY' || fail "a client failed"
import psycopg, sys
for user in sys.argv[2:]:
    clients = [psycopg.connect(sys.argv[1], user=user, autocommit=True, prepare_threshold=None) for _ in range(3)]
    for n, c in enumerate(clients * 3):
        c.execute(f"UPDATE t SET n = {n} WHERE id = 1")
        assert c.execute("SELECT n FROM t WHERE id = 1").fetchone() == (n,)
        c.execute("UPDATE t SET n = n + 1 WHERE id = 1; SELECT 1")
        if user != "by_statement":
            c.execute("BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; COMMIT")
        c.execute("SET LOCAL work_mem = '8MB'; SELECT 1")
PY
}
start; work by_session; stop
expect consistent
r capture start shared >"$W/start.log" 2>&1 || fail "no second start: $(tail -1 "$W/start.log")"
work by_transaction by_statement
r capture stop shared >"$W/stop.log" 2>&1
grep -q 'a pooler shares' "$W/stop.log" || fail "no gap: $(tail -1 "$W/stop.log")"
