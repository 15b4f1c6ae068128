# An earlier release writes rows, a checkpoint and a restore into its stores' logs. RELEASE names another one to try.
# Right: today's nodes start on them with all of it. Promise: stored data opens whole in every later release.
. "$CASES_LIB"
new=$REPRISE
REPRISE=$(old_release "${RELEASE:-69c59b6}")/reprise
store
heap 256 production-store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, note text)' || fail "set-up: no table"
repeat 20 "INSERT INTO t VALUES (@, 'first')" | q "$GW"
r generate c --workload hot-row --requests 20000 --rows 15000 >/dev/null 2>&1 || fail "set-up: generate"
sleep 31 # A sequencer logs no horizon and no checkpoint in its first 30 s.
r restore c >"$W/restore.log" 2>&1 || fail "set-up: restore"
"$PY" - "$GW" "$W/cluster/logs" <<'PY' || fail "set-up: no checkpoint"
import glob, psycopg, sys
c = psycopg.connect(sys.argv[1], autocommit=True)
for _ in range(2000):
    c.execute("UPDATE t SET note = %s WHERE id <= 10", ("x" * 100_000,))
    if any(" is complete" in open(log).read() for log in glob.glob(sys.argv[2] + "/production-store-*")):
        c.execute("UPDATE t SET note = 'last' WHERE id <= 10")
        sys.exit()
sys.exit(1)
PY
r down >/dev/null 2>&1
REPRISE=$new
r up >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"
rows=$(q "$GW" -c "SELECT count(*) FROM t WHERE note = 'first'" -c "SELECT count(*) FROM t WHERE note = 'last'" 2>&1 | xargs)
[ "$rows" = '10 10' ] || fail "of 10 and 10 rows, the store has: $rows"
expect consistent
all_running
