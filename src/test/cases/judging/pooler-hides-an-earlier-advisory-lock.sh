# Behind PgBouncer, a session takes an advisory lock before the start, and frees it in the window. CONTROL=1 has no pooler.
# Right: no mismatch. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
setup -c "CREATE TABLE t (id int PRIMARY KEY)"
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
: >"$W/client"; exec 3> >(q "$GW" >"$W/client" 2>&1)
echo "SELECT 'held' FROM pg_advisory_lock(42);" >&3; await grep -q held "$W/client"
start
echo 'INSERT INTO t VALUES (1); SELECT pg_advisory_unlock(42);' >&3; await grep -qx t "$W/client"
exec 3>&-
stop
no_false_alarm 2
