# A store's gateway is killed while a batch job's transaction is open.
# Right: the salvage's `missing` begins no later than that transaction.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
store
pid=$(node production-gateway-1 pid)
q "$GW" -v ON_ERROR_STOP=1 -c 'CREATE TABLE stock (id int PRIMARY KEY, n int)' -c 'CREATE TABLE ledger (id int PRIMARY KEY, n int)' \
  -c 'INSERT INTO stock VALUES (1, 0)' || fail "set-up: the tables"
start_g
sessions "$GW" <<PY >"$W/times" || fail "set-up: the clients"
import datetime, os
a.execute("BEGIN")
for i in range(50):  # A batch job, whose transaction stays open.
    a.execute("INSERT INTO ledger VALUES (%s, 0)", (i,))
print(datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f"))
if os.environ.get("CONTROL"): a.execute("COMMIT")
for _ in range(100):
    b.execute("SELECT n FROM stock WHERE id = 1")
    time.sleep(.1)
os.kill($pid, 9)
PY
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
stop_g unsealed
salvage
verdict consistent
answered=$(cat "$W/times") from=$(jq -r '[.missing[].from] | min' "$W/c.json")
kept=$(r capture export c | jq -s 'map(select(.type == "write")) | length')
[ "$kept" -ge 50 ] || [[ $from < $answered ]] ||
  fail "the salvage has $kept of 50 inserts that were answered by $answered, and says that nothing is missing before $from"
