# The first replay of a capture is a stretch. With no fault at all it warns "part of the plan is lost: building it again", and plans a second time.
# Right: no such warning, as when `plan` ran before (the control). Promise: L7, G8.
# Cause: the command reads the plan to place the stretch while that is still a draft, and PlanBlobs takes the part that is not stored yet for a lost one.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (n int)'
cluster; start
echo "INSERT INTO t SELECT length('$(printf '%2000s' '' | tr ' ' x)' || :client_id)" >"$W/load.sql"
pgbench -n -c 4 -t 10000 -f "$W/load.sql" "$GW" >/dev/null 2>&1 || fail "set-up: pgbench failed"
stop
[ -z "${CONTROL:-}" ] || r plan c >/dev/null 2>&1
expect consistent --from 39990 --until 40000
! grep 'is lost' "$W/run.log"
