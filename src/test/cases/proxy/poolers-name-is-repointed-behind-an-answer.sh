# A pooler's name in transaction mode leads to another server. A reload points it at production between a gateway's question and the read that follows, and the session then stays idle.
# Right: the capture has that read, or a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; q "$SERVER" -c 'CREATE DATABASE copy'
pooler "reports = host=127.0.0.1 port=$TP dbname=copy pool_mode=transaction"
# The question calls this function, so it waits for the lock that the case holds.
q "${SERVER%/*}/copy" -c 'ALTER FUNCTION pg_postmaster_start_time RENAME TO started' \
  -c "CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(1); SELECT started()'"
cluster "$POOLER"; start
exec 4> >(q "${SERVER%/*}/copy" >"$W/holder" 2>&1)
echo "SELECT 'held' FROM pg_advisory_lock(1);" >&4; await grep -q held "$W/holder"
exec 3> >(q "${GW/\/app//reports}" >"$W/reports" 2>&1)
echo 'SELECT current_database();' >&3
asked() { [ "$(q "$SERVER" -c 'SELECT count(*) FROM pg_locks WHERE NOT granted')" = 1 ]; }
await asked
sed -i "s/port=$TP dbname=copy/port=$PP dbname=app/" "$W/pooler.ini"; q "${POOLER%/*}/pgbouncer" -c RELOAD
echo 'SELECT pg_advisory_unlock(1);' >&4; await grep -qx app "$W/reports"
r capture stop c >"$W/stop.log" 2>&1
whole_or_refused 1
exec 3>&- 4>&-
