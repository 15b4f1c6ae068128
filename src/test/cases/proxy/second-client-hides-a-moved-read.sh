# As poolers-closed-name-is-repointed, but a second client of the moved name then reads on the same server process, and is recorded. CONTROL=1 leaves that read out.
# Right: both reads, or a gap. Promise B1.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_repointed-name.sh"
start
exec 5> >(q "$REPORTS" >"$W/second" 2>&1)
echo '\echo connected' >&5; await grep -qs connected "$W/second"
move_and_close() { point "$PP" app; console 'DISABLE reports'; }
read_behind move_and_close
grep -qx app "$W/reports" || fail "set-up: the read did not reach production"
second_reads() { echo 'SELECT current_database();' >&5; await grep -qx app "$W/second"; }
trigger second_reads
sleep 3
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 2
exec 3>&- 5>&-
