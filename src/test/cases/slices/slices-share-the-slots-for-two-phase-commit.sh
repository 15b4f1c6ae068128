# A client keeps three of its transactions prepared at once, and the test server has room for four. Slices that run at once on a server share those.
# Right: `--slices auto` runs one at a time, and no try fails.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
capture < <(for _ in $(seq 120); do
  repeat 3 "BEGIN; UPDATE meter SET units = units + 1 WHERE id = @; PREPARE TRANSACTION 'order @'"; repeat 3 "COMMIT PREPARED 'order @'"
done)
expect consistent --slices auto
jq -e '.attempts == 1 and .slices == 1' "$W/run.json" >/dev/null || fail "$(jq -c '{slices, attempts}' "$W/run.json")"
grep -q 'max_prepared_transactions leaves room for 1 slices at once: each needs 3' "$W/run.log" || fail "the command does not name the limit"
