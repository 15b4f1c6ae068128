# Right: two-phase commit through the gateways makes no gap, and needs no row changes (postgres-events.md). A writer that is open at the start is waited for or captured.
# Takes: plain use: XA clients, all through the gateway, and the default wal_level.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
before_start() { echo 'max_prepared_transactions = 4' | tee -a "$W/production/postgresql.conf" >>"$W/test/postgresql.conf"; }
servers; setup -c 'CREATE TABLE item (id int PRIMARY KEY)'; cluster
prepare() { q "$GW" -c BEGIN -c 'INSERT INTO item VALUES (1)' -c "PREPARE TRANSACTION 'g'" || fail "set-up: the client failed"; }
trigger prepare
r capture start c >"$W/start.log" 2>&1 & starting=$!
await grep -qsE 'Recording c|waiting for|trying again' "$W/start.log"
[ -z "${CONTROL:-}" ] || prepare
q "$GW" -c "COMMIT PREPARED 'g'" || fail "set-up: the client failed"
wait $starting || fail "capture start: $(tail -1 "$W/start.log")"
q "$GW" -c 'SELECT count(*) FROM item' >/dev/null
r capture stop c >"$W/stop.log" 2>&1 || fail "$(grep '^ *gap' "$W/stop.log")"
expect consistent
