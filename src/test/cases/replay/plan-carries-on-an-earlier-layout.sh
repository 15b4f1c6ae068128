# Release 4776682 plans and replays a report whose statements are 2 kB long. After the upgrade the plan loses its pages, and an `explain` that builds it again
# is killed while it writes lanes. Then comes `plan`. Right: it gives the same plan as the next `plan` does. Promise P1. With CONTROL=1 nobody runs `explain`.
# Cause: `plan` carried on in the repair's folder, with the chunks that were laid out as the earlier release does.
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release 4776682)/reprise
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY)' -c 'INSERT INTO t VALUES (1)' || fail "set-up: no table"
repeat 4000 "SELECT $(seq -f 'id AS column_%.0f' -s , 120), id AS report_@ FROM t WHERE id = 1" | capture
digest() { r plan c --chunks 60 --json 2>"$W/plan.log" | jq -er .digest; }
earlier=$(digest) || fail "set-up: no plan"
expect consistent
run=$(jq -r .run "$W/run.json")
r down >/dev/null 2>&1
REPRISE=$new
rm "$W"/cluster/nodes/recorder-*/data/blobs/*plan-*/*recomputable* || fail "set-up: the plan's pages were not found"
r up >/dev/null 2>&1 || fail "set-up: the cluster did not start again"

# Kills an `explain` that has begun to write lanes, unless it is only trying today's layout.
cut_short() {
  exec 8< <(REPRISE_LOG=debug exec "$REPRISE" explain "$run" 30 2>&1 >/dev/null)
  local explain=$!
  while read -r line <&8; do
    if [[ $line == *'writing lanes' ]] && ! ls "$W"/cluster/nodes/recorder-*/data/blobs/*layout3*/* >/dev/null 2>&1; then
      sleep 0.05
      kill -9 $explain
    fi
  done
}
trigger cut_short
first=$(digest) || fail "plan: $(tail -1 "$W/plan.log")"
second=$(digest) || fail "plan: $(tail -1 "$W/plan.log")"
[ "$second" != "$earlier" ] || fail "set-up: the releases plan alike"
[ "$first" = "$second" ] || fail "the plan after the repair has other bytes than the next"
expect consistent
