# A run uses a plan by whole tables, and the user then plans again by rows. A power cut loses the old plan's pages, which are not synced. Three commands
# then read the old run at the same time, and one fails. Right: each rebuilds the plan, or waits for the one that does. Promises G8, P1.
# With CONTROL=1 they run one after another.
# Cause: PlanFolders.chooseForRepair gives each command a folder of its own, and the first to publish deletes the unfinished builds that sort before it.
. "$CASES_LIB"
store
r generate c --workload hot-row --requests 100000 --sessions 200 --tables 5 --rows 1000 >/dev/null 2>&1 || fail "set-up: no capture"
r plan c --objects table >/dev/null 2>&1 || fail "set-up: no plan"
expect inconclusive --inject phantom --until 2000
r plan c >/dev/null 2>&1 || fail "set-up: no second plan"
run=$(jq -r .run "$W/run.json")
for _ in 1 2 3; do
  r down >/dev/null 2>&1
  rm "$W"/cluster/nodes/recorder-*/data/blobs/*plan-000000001-table*/*recomputable* || fail "set-up: the old plan's pages were not found"
  r up >/dev/null 2>&1 || fail "set-up: the cluster did not start again"
  for command in "report $run" "mismatches $run" "explain $run 1500"; do
    read -ra words <<<"$command"
    { timeout 60 "$REPRISE" "${words[@]}" >/dev/null 2>"$W/${words[0]}.log" || echo "${words[0]} exits $?: $(tail -1 "$W/${words[0]}.log")" >>"$W/failed"; } &
    [ -z "${CONTROL:-}" ] || wait
  done
  wait
  [ ! -e "$W/failed" ] || fail "$(cat "$W/failed")"
done
