# A clone can be recovered to the time that a refusal prints, as to the one of `capture show`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup
start_without_copy; work; stop
if [ -z "${CONTROL:-}" ]; then r replay c; else r capture show c; fi >"$W/advice.log" 2>&1
grep -i recover "$W/advice.log"
time=$(grep -i recover "$W/advice.log" | grep -oE '[0-9]{4}-[0-9-]{5}[T ][0-9:]{8}(Z| ?UTC|[+-][0-9:]*[0-9])?' | head -1)
[ -n "$time" ] || exit 0
if ! (recover time "$time") >/dev/null 2>&1; then
  rm -rf "$W/test"
  fail "no clone starts with the printed time: $(grep -m1 -o 'invalid value.*' "$W/test.log")"
fi
adopt; expect consistent
