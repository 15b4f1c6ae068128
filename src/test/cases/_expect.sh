# What a case expects of a replay. lib.sh reads it.

# expect 'VERDICT|VERDICT' [REPLAY'S OPTIONS]
expect() {
  timeout 120 "$REPRISE" replay c --speed "${SPEED:-max}" --json ${restored:-} "${@:2}" >"$W/run.json" 2>"$W/run.log"
  [ $? != 124 ] || fail "the replay did not end in two minutes"
  restored= got=$(jq -r '.verdict // .error' "$W/run.json" | tr '\n' ' ' | sed 's/ *$//')
  [[ $got =~ ^($1)$ ]] || fail "expected $1, got ${got:0:200}"
}

# no_false_alarm N: the run reaches its end with no mismatch, and at most N undecidable requests.
no_false_alarm() {
  expect 'consistent|inconclusive'
  jq -e '.mismatches == 0' "$W/run.json" >/dev/null || fail "mismatches on an unchanged server"
  jq -e '.final_state == "equal" or .final_state == "different"' "$W/run.json" >/dev/null || fail "the run did not reach its end"
  [ $# = 0 ] || undecidable_at_most "$1"
}

# undecidable_at_most N: holds of the last run.
undecidable_at_most() {
  jq -e ".undecidable | numbers <= $1" "$W/run.json" >/dev/null || fail "$(jq -r '"\(.undecidable) of \(.requests)"' "$W/run.json") requests are undecidable, and at most $1 may be"
}
