# The pieces of a large COPY vanish from all three recorders, and `capture verify` finds nothing wrong.
# Right: it exits 3 and names them. Promise C12. Cause: it checked only those of PostgreSQL's parts that the recorders still listed.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int, note text)'
cluster
start
seq 300000 | sed 's/$/\tsome words that make the row longer/' | q "$GW" -c 'COPY t FROM STDIN' || fail "set-up: the COPY"
stop
r down >/dev/null 2>&1
lose() {
  grep -rlZa postgres/copy/ "$W"/cluster/nodes/recorder-?/data/blobs --include='*.index' | xargs -0 -r sed -i 's|postgres/copy/|postgres/lost/|g'
}
grep -rqa postgres/copy/ "$W"/cluster/nodes/recorder-1/data/blobs --include='*.index' || fail "set-up: the COPY has no pieces"
trigger lose
r up >/dev/null 2>&1 || fail "set-up: up"
r capture verify c >"$W/verify.log" 2>&1; code=$?
[ -z "${CONTROL:-}" ] || exit $code
[ $code = 3 ] && grep -q postgres/copy/ "$W/verify.log" || fail "verify exited $code: $(tail -1 "$W/verify.log")"
