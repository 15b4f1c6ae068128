# With row changes, a write bypasses the gateway. Then production is lost, and its standby is promoted at the same address.
# Right: the salvage holds all that came before, and `headroom` says what is missing too. Promise B5.
# Cause: where it needs the row changes, it ends 50 ms before the last commit that they have.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
logical='-c wal_level=logical -c max_slot_wal_keep_size=1GB'
servers "$logical"
setup -c "$TABLES"
pg "$OLD/pg_basebackup" -d "$DIRECT" -D "$W/standby" -R -N -c fast || fail "set-up: the standby"
after_finish() { pg "$OLD/pg_ctl" -s -D "$W/standby" -m immediate stop; }
start_server "$OLD" standby $((PORT + 92)) "$logical"
standby=postgresql://postgres@127.0.0.1:$((PORT + 92))/app
is_true() { [ "$(q "$1" -c "$2")" = t ]; }
cluster
start_g
serve "$GW"
setup -c 'UPDATE total SET n = n + 100'
sleep 1
serve "$GW"
end=$(q "$DIRECT" -c 'SELECT pg_current_wal_flush_lsn()')
await confirmed 60
await is_true "$DIRECT" "SELECT bool_or(confirmed_flush_lsn >= '$end') FROM pg_replication_slots"
await is_true "$standby" "SELECT pg_last_wal_replay_lsn() >= '$end'"
pg "$OLD/pg_ctl" -s -D "$W/production" -m immediate stop
pg "$OLD/pg_ctl" -s -D "$W/standby" promote
pg "$OLD/pg_ctl" -s -D "$W/standby" stop
start_server "$OLD" standby "$PP" "$logical"
serve "$GW"
stop_g production_lost
salvage
verdict consistent
holds run '.reads >= 10'
r headroom c --json >"$W/headroom.json" 2>"$W/headroom.log"
holds headroom '.missing | length == 1'
jq -e '.requests > 100 and .reads == 20' "$W/run.json" >/dev/null && [ "$(q "$TGW" -c 'SELECT n FROM total')" = 120 ] || fail "the last requests before the failover are missing"
