# A store's gateway is killed while a transaction is open that has run one statement. With CONTROL=1 it has run two.
# Right: the salvage's `missing` begins no later than that transaction. Promise B5.
# Cause: a gateway holds a transaction's first request back until its end, so nothing of this one was stored.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
store
pid=$(node production-gateway-1 pid)
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' || fail "set-up: the table"
start_g
sessions "$GW" <<'PY' >"$W/time" &
import datetime, os
a.execute("BEGIN")
for i in range(2 if os.environ.get("CONTROL") else 1):
    a.execute("INSERT INTO t VALUES (%s)", (i,))
print(datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f"), flush=True)
try:
    while True:
        b.execute("SELECT count(*) FROM t")
        time.sleep(.1)
except psycopg.OperationalError:
    pass
PY
await confirmed 50
crash "$pid"
wait $!
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
stop_g unsealed
salvage
[[ $(jq -r '[.missing[].from] | min' "$W/c.json") < $(cat "$W/time") ]] || fail "the salvage says that nothing is missing until after the statement"
