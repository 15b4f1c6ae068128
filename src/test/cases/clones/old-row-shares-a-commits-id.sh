# Production's IDs have come round, so old rows show the same 32 bits as the clone's last commits. None of those is repeated.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
SETTINGS='autovacuum = off'
archiving_servers
setup -c 'CREATE TABLE entry (id serial)' -c 'ALTER DATABASE template0 ALLOW_CONNECTIONS true'
# go_to EPOCH ID: the ID must begin a segment of the commit log.
go_to() {
  "$OLD/vacuumdb" -q -a --freeze -h 127.0.0.1 -p "$PP" -U postgres && pg "$OLD/pg_ctl" -s -D "$W/production" stop &&
    pg "$OLD/pg_resetwal" -e "$1" -x "$2" "$W/production" >/dev/null && start_server "$OLD" production "$PP" || fail "set-up: no new IDs"
}
go_to 0 $((1 << 20))
setup -c "DO 'BEGIN FOR i IN 1..5000 LOOP INSERT INTO entry SELECT FROM generate_series(1, 20); COMMIT; END LOOP; END'"
go_to 0 $((1400 << 20)); go_to 0 $((2800 << 20)); go_to 1 $((1 << 20))
"$OLD/vacuumdb" -q -a --freeze -h 127.0.0.1 -p "$PP" -U postgres
backup; start_without_copy
repeat 5 'INSERT INTO entry DEFAULT VALUES' | q "$GW"
middle=$(now)
repeat 5 'INSERT INTO entry DEFAULT VALUES; SELECT count(*) FROM entry' | q "$GW" >/dev/null
stop
recover lsn "$middle"
use_ids 500
adopt
expect consistent
