# PgBouncer also serves `billing`, which is closed to the URL's user. Production gains processes of a billing client's user during its last transaction, and it then idles.
# Right: the capture is complete, since no name was moved.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN IN ROLE pg_monitor'; done
setup -c 'ALTER DATABASE app OWNER TO shop; CREATE TABLE t (n int PRIMARY KEY); ALTER TABLE t OWNER TO shop' -c 'CREATE DATABASE billing'
trigger setup -c 'REVOKE CONNECT ON DATABASE billing FROM PUBLIC'
pooler "billing = host=127.0.0.1 port=$PP"
echo '"shop" ""' >>"$W/users"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "${POOLER/postgres@/shop@}"; start
GW=${GW/shop@/postgres@}
mkfifo "$W/in"
q "${GW/\/app/\/billing}" <"$W/in" >"$W/client.out" 2>&1 &
exec 7>"$W/in"
# The pool grows beside one long statement.
exec 8> >(q "${DIRECT%/*}/billing" >"$W/holder" 2>&1 7>&-)
echo "SELECT 'held' FROM pg_advisory_lock(1);" >&8; await grep -qs held "$W/holder"
echo "SELECT 'done' FROM pg_advisory_xact_lock(1);" >&7; await activity "wait_event = 'advisory'"
sessions "$GW" <<<'a.execute("SELECT 1"); b.execute("SELECT 2")' || fail "set-up: the clients failed"
exec 8>&-; await grep -qx done "$W/client.out"
# A job connects directly beside another client's block.
exec 8> >(q "${GW/\/app/\/billing}" >"$W/block" 2>&1 7>&-)
echo 'BEGIN; SELECT current_database();' >&8; await grep -qsx billing "$W/block"
sleep 6 # A process's age is known only to within a login's time.
exec 9> >(q "$DIRECT" >"$W/job" 2>&1 7>&- 8>&-)
echo "SELECT 'here';" >&9; await grep -qsx here "$W/job"
echo 'COMMIT; \echo done' >&8; await grep -qx done "$W/block"
r capture stop c >"$W/stop.log" 2>&1 || fail "$(grep -i -e gap -e pooler "$W/stop.log")"
exec 7>&- 8>&- 9>&-
expect consistent
