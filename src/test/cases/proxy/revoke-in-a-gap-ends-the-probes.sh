# A session sends a statement that is too large to record, and in that gap revokes a function that probes call.
# Right: other clients notice nothing, on either gateway. Promise: X2.
. "$CASES_LIB"
GATEWAYS=2
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE TABLE t (n int); GRANT ALL ON t TO clerk'
cluster
r capture start c >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
printf "BEGIN; SELECT length('%68000000s'); REVOKE EXECUTE ON FUNCTION clock_timestamp FROM PUBLIC; COMMIT" '' |
  q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the revoke"
for gateway in 1 2; do
  url=$(node production-gateway-$gateway url)
  q "${url/postgres@/clerk@}" -c 'INSERT INTO t VALUES (1)' >"$W/clerk.log" 2>&1 || fail "the insert failed: $(tail -1 "$W/clerk.log")"
done
r capture stop c >"$W/stop.log" 2>&1
grep -q 'over 64 MiB' "$W/stop.log" || fail "set-up: the session had no gap"
