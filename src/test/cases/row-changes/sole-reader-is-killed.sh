# A sole gateway is killed while it reads the row changes. Its next life must read on. Once that is killed too, production must free its slots by itself.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
GATEWAYS=1 cluster
start
await() { for _ in {1..300}; do [ "$(q "$DIRECT" -c "SELECT $1")" != t ] || return 0; sleep .5; done; fail "$2"; }
kill -KILL "$(node production-gateway-1 pid)"
await 'count(*) = 0 FROM pg_stat_replication' "the sender stays"
r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
await "count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming'" "the next life does not read on"
kill -KILL "$(node production-gateway-1 pid)"
await 'count(*) = 0 FROM pg_replication_slots' "a slot is left"
await "count(*) = 0 FROM pg_stat_activity WHERE application_name ^@ 'reprise'" "the guard is left"
