# Clients use a second connection inside a transaction of 20 ms, as Spring's REQUIRES_NEW does. A pause holds the inner statement, so the outer transaction cannot end.
# Right: the capture starts, and replays.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (k serial PRIMARY KEY)'
cluster
for client in 1 2 3; do
  sessions "$GW" >"$W/client-$client.log" 2>&1 <<PY &
import os
while not os.path.exists("$W/done"):
    with a.connection.transaction():
        a.execute("INSERT INTO t DEFAULT VALUES")
        a.execute("SELECT pg_sleep(0.02)")
        b.execute("SELECT 1")
PY
done
eventually finds "$DIRECT" "t WHERE k > 100" || fail "set-up: no clients"
r capture start c >"$W/start.log" 2>&1
status=$?
touch "$W/done"
wait
[ $status = 0 ] || fail "capture start: $(tail -1 "$W/start.log")"
stop
expect consistent
