# A session ends each transaction with COMMIT AND CHAIN, and so is never outside one. Right: a capture starts.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE t (n int)'; cluster
chain() { echo 'BEGIN;'; until [ -f "$W/done" ]; do echo 'INSERT INTO t VALUES (1); COMMIT AND CHAIN;'; sleep 0.02; done; }
trigger chain | q "$GW" & client=$!
[ -n "${CONTROL:-}" ] || await activity "query ^@ 'COMMIT AND CHAIN'"
r capture start c --wait 3 >"$W/start.log" 2>&1; started=$?
touch "$W/done"; wait $client
[ $started = 0 ] || fail "capture start: $(tail -1 "$W/start.log")"
