# A function that probes call is revoked by a long query: one in a session's gap, one nested too deeply to read, and one too large to hold.
# Right: other clients notice nothing, on either gateway. Promise: X2.
. "$CASES_LIB"
GATEWAYS=2
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
setup -c 'CREATE TABLE t (n int); GRANT ALL ON t TO clerk'
cluster
urls=("$(node production-gateway-1 url)" "$(node production-gateway-2 url)")
revoke='REVOKE EXECUTE ON FUNCTION clock_timestamp FROM PUBLIC'
long() { printf "BEGIN; SELECT length('%68000000s'); SELECT '%9000s' \\\\; $revoke; COMMIT" '' ''; }
huge() { printf "SELECT length('%68000000s') \\\\; $revoke" ''; }
deep() {
  local code=$revoke
  for i in $(seq 40); do code="DO \$a$i\$ BEGIN $code; END \$a$i\$"; done
  echo "$code"
}
for query in long deep huge; do
  r capture start $query >"$W/start.log" 2>&1 || fail "set-up: $(tail -1 "$W/start.log")"
  $query | q "$GW" -v ON_ERROR_STOP=1 >/dev/null || fail "set-up: the revoke"
  for url in "${urls[@]}"; do
    q "${url/postgres@/clerk@}" -c 'INSERT INTO t VALUES (1)' || failed+=" $query"
  done
  r capture abort $query >"$W/abort.log" 2>&1
  setup -c 'GRANT EXECUTE ON FUNCTION clock_timestamp TO PUBLIC'
done
[ -z "${failed:-}" ] || fail "an insert failed after:$failed"
