# Behind a pooler, a bypassing session makes a rule that returns rows while a query's first statement waits. Right: its later write gets those rows, as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN'; done
setup -c 'CREATE TABLE parcel (n int); GRANT ALL ON parcel TO shop'
pooler; echo '"shop" ""' >>"$W/users"; q "${POOLER%/*}/pgbouncer" -c RELOAD
cluster "$POOLER"; trigger start
exec 3> >(q "$DIRECT" >"$W/holder" 2>&1)
echo "SELECT 'held' FROM pg_advisory_lock(1);" >&3; await grep -q held "$W/holder"
q "${GW/postgres@/shop@}" -c 'SELECT pg_advisory_xact_lock(1); INSERT INTO parcel VALUES (7)' >"$W/client.out" 2>&1 & client=$!
await activity "wait_event = 'advisory'"
setup -c 'CREATE RULE answer AS ON INSERT TO parcel DO ALSO SELECT NEW.n'
echo 'SELECT pg_advisory_unlock(1);' >&3; wait $client; exec 3>&-
grep -qx 7 "$W/client.out" || fail "the client did not get the rule's row: $(xargs <"$W/client.out")"
