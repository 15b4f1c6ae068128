# Production has wal_level = logical, but no max_slot_wal_keep_size, so a capture has no row changes. `replay --slices` blames wal_level.
# Right: it is refused, and names no cause that it does not know.
. "$CASES_LIB"
servers '-c wal_level=logical'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture < <(repeat 20 'INSERT INTO t VALUES (@)')
r replay c --slices 2 >"$W/run.log" 2>&1
[ $? = 3 ] && grep -q 'no row changes' "$W/run.log" || fail "$(tail -1 "$W/run.log")"
! grep wal_level "$W/run.log"
