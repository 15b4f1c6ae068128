# The slot's reader is ended and the slots are dropped during a capture. With CONTROL=1 they are not.
# Right: the JSON of `capture stop`, and of a later `capture show`, says that the row changes were lost, and why.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
start
q "$GW" -c 'INSERT INTO t VALUES (1)' || fail "set-up: the client"
slots_are_gone() {
  q "$DIRECT" -c 'SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots' >/dev/null
  r capture show c --json | jq -e .row_changes_lost >/dev/null
}
trigger await slots_are_gone
r capture stop c --json >"$W/stop.json" 2>"$W/stop.log" || fail "capture stop: $(tail -1 "$W/stop.log")"
r capture show c --json >"$W/show.json"
wanted='.row_changes == false and (.row_changes_lost | length > 0)'
[ -z "${CONTROL:-}" ] || wanted='.row_changes and has("row_changes_lost") and .row_changes_lost == null'
for command in stop show; do
  jq -e "$wanted" "$W/$command.json" >/dev/null || fail "capture $command gave $(jq -c '{row_changes, row_changes_lost}' "$W/$command.json")"
done
