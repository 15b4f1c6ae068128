# With no row changes, a write bypasses the gateway: first ahead of all requests, and then amid them.
# Right: nothing of the first capture can be used, and the second's salvage ends before the write. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
setup -c "$TABLES"
cluster
spoil() {
  setup -c 'UPDATE total SET n = n + 100'
  serve "$GW"
  stop_g unrecorded_commit
}
start_g
spoil
r capture salvage g c >"$W/salvage.log" 2>&1
[ $? = 3 ] || fail "capture salvage: $(tail -1 "$W/salvage.log")"
r capture delete g >/dev/null
start_g
serve "$GW"
spoil
salvage
verdict consistent
holds run '.reads == 10'
