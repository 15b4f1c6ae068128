# Two reloads point a pooler's name at production for one read, and the gateway cannot log in under that name. The session then reads again.
# Right: the capture has that read, or a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_repointed-name.sh"
move_and_close() { trigger point "$PP" app; console 'DISABLE reports'; }
start; q "$GW" -c 'SELECT 1' >/dev/null; read_behind move_and_close
point "$TP" copy; console 'WAIT_CLOSE reports'
echo "SELECT 'again' FROM pg_sleep(0.02);" >&3; await grep -qx again "$W/reports"
echo "SELECT 'last';" >&3; await grep -qx last "$W/reports"
console 'ENABLE reports'
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused $((1 + $(grep -cx app "$W/reports")))
exec 3>&-
