# A reload points a pooler's name at production just ahead of an idle session's last read. Some seconds later another points it away again.
# Right: the capture has that read, or a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_repointed-name.sh"
start; read_behind point "$PP" app
grep -qx app "$W/reports" || fail "set-up: the read did not reach production"
for _ in $(seq 150); do grep -q 'C-.* reports/postgres@.* closing' "$W/pooler.log" || sleep 0.1; done
point "$TP" copy; console 'WAIT_CLOSE reports'
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 1
exec 3>&-
