# The gateway that reads the row changes is paused until the server drops it, while a job bypasses the gateways. The other reads on, and is then
# drained, so the first takes over again. It cannot be drained too. The capture must be complete and `consistent`, and leave no slot.
. "$CASES_LIB"
before_finish() { kill -CONT "$first"; }
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id serial PRIMARY KEY)'
GATEWAYS=2 cluster
first=$(node production-gateway-1 pid)
GW=$(node production-gateway-1 url)
start
sender() { q "$DIRECT" -c "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"; }
replaced() { setup -c 'INSERT INTO t DEFAULT VALUES'; now=$(sender); [ -n "$now" ] && [ "$now" != "$was" ]; }
await_reader() { for _ in {1..600}; do if replaced; then was=$now; return; fi; sleep .2; done; fail "nobody read on $1"; }
was=; await_reader "at the start"
kill -STOP "$first"
await_reader "for the paused gateway"
kill -CONT "$first"
r drain production-gateway-2 >"$W/drain.log" 2>&1 || fail "drain: $(head -1 "$W/drain.log")"
await_reader "for the drained gateway"
! r drain production-gateway-1 >"$W/drain.log" 2>&1 || fail "the last gateway was drained"
q "$GW" -c 'TABLE t' >/dev/null
stop
[ "$(q "$DIRECT" -c 'SELECT count(*) FROM pg_replication_slots')" = 0 ] || fail "a slot is left"
expect consistent
