# Queries that begin and end transactions, and writes that fail, stay suspended or meet a new rule, go through a PgBouncer that hands a connection on whenever it may.
# Right: in each mode, clients get what they would with no capture, and each query keeps one server process.
. "$CASES_LIB"
before_finish() { kill "$pooler"; }
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE by_session LOGIN; CREATE ROLE by_transaction LOGIN; CREATE ROLE by_statement LOGIN'; done
setup -c 'CREATE TABLE t (id serial, n int UNIQUE INITIALLY DEFERRED); GRANT ALL ON t, t_id_seq TO PUBLIC'
printf '"%s" ""\n' postgres by_{session,transaction,statement} >"$W/users"
printf '%s\n' '[databases]' "app = host=127.0.0.1 port=$PP" '[users]' 'by_transaction = pool_mode=transaction' 'by_statement = pool_mode=statement' \
  '[pgbouncer]' listen_addr=127.0.0.1 "listen_port=$((PORT + 92))" auth_type=trust "auth_file=$W/users" unix_socket_dir= user=postgres \
  ignore_startup_parameters=extra_float_digits server_reset_query_always=1 >"$W/pooler.ini"
pgbouncer "$W/pooler.ini" >"$W/pooler.log" 2>&1 &
pooler=$! POOLED=${DIRECT/$PP/$((PORT + 92))}
await answers "$POOLED"
cluster "$POOLED"
scene() {
  timeout 100 "$PY" - "$1" "$DIRECT" <<'PY'
import psycopg, psycopg2, sys
from _wire import *
users = "by_session", "by_transaction", "by_statement"
wires = {user: Wire(psycopg2.connect(sys.argv[1], user=user, sslmode="disable")) for user in users}
def say(user, *queries):
    for query in queries:
        print(user, query, wires[user].say(simple(query)))
for opens_a_block in False, True:
    for user in users:
        if opens_a_block and user != "by_statement":
            say(user, "BEGIN", "INSERT INTO t (n) VALUES ('bad')", "ROLLBACK; SET work_mem = '3MB'; SHOW work_mem; RESET work_mem")
        say(user, "BEGIN; SET work_mem = '5MB'; INSERT INTO t (n) VALUES (1); COMMIT; SHOW work_mem; RESET work_mem",
            "SET work_mem = '6MB'; INSERT INTO t (n) VALUES (2); COMMIT; SHOW work_mem; RESET work_mem",
            "SET work_mem = '7MB'; COMMIT; INSERT INTO t (n) VALUES (3); ROLLBACK; BEGIN; SHOW work_mem; RESET work_mem; END",
            "SET LOCAL work_mem = '8MB'; SHOW work_mem",
            "BEGIN; INSERT INTO t (n) VALUES (1); COMMIT; SELECT 'too far'",
            "INSERT INTO t (n) VALUES (4); COMMIT; SELECT 1 / 0", "INSERT INTO t (n) VALUES (5); COMMIT",
            "INSERT INTO t (n) VALUES ('bad')", "INSERT INTO t (n) VALUES (1)", "SELECT n FROM t ORDER BY n", "DELETE FROM t")
        take = bind("", "") + execute("", 1)
        print(wires[user].say(ran("INSERT INTO t (n) VALUES (1)"), parse("", "UPDATE t SET n = n + 1 RETURNING n"), take * 3, ran("DELETE FROM t"), SYNC))
        if opens_a_block: continue
        with psycopg.connect(sys.argv[2], autocommit=True) as direct:
            direct.execute("CREATE RULE answer AS ON INSERT TO t DO ALSO SELECT NEW.n")
            say(user, "BEGIN; INSERT INTO t (n) VALUES (8); COMMIT", "SELECT 1", "INSERT INTO t (n) VALUES (9)", "DELETE FROM t")
            direct.execute("DROP RULE answer ON t")
PY
}
scene "$POOLED" >"$W/direct.out" 2>&1 || fail "set-up: $(tail -1 "$W/direct.out")"
trigger start
scene "$GW" >"$W/through.out" 2>&1
diff "$W/direct.out" "$W/through.out" || fail "the gateway's answers differ from the pooler's"
