# A capture has a gap, and production's clock is set back after its last request. The stop's reading then lies before recorded requests.
# Right: the salvage is refused, and does not drop them unsaid. Promise B5.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
fake_clock '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "$TABLES"
cluster
start_g
q "$GW" -c "UPDATE pg_settings SET setting = 'German' WHERE name = 'DateStyle'" >/dev/null || fail "set-up: the first client"
serve "$GW"
set_clock -600
stop_g unrecordable
r capture salvage g c >"$W/salvage.log" 2>&1
[ $? = 3 ] && grep -q 'clock was set back' "$W/salvage.log" || fail "the salvage: $(tail -3 "$W/salvage.log")"
