# Production has wal_level = logical, and a capture is started with --no-row-changes. `replay --slices` blames wal_level.
# Right: it is refused, and names no cause that it does not know.
. "$CASES_LIB"
servers '-c wal_level=logical'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
r capture start c --no-row-changes >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
repeat 20 'INSERT INTO t VALUES (@)' | q "$GW"
stop
r replay c --slices 2 >"$W/run.log" 2>&1
[ $? = 3 ] && grep -q 'no row changes' "$W/run.log" || fail "$(tail -1 "$W/run.log")"
! grep wal_level "$W/run.log"
