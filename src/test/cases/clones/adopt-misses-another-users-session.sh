# A clone with a client is refused and left as it is.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"; . "${CASES_LIB%/*}/_verdicts.sh"
archiving_servers
setup -c 'CREATE ROLE shop LOGIN; CREATE ROLE analyst LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop; ALTER DATABASE app OWNER TO shop' \
  -c 'GRANT SET ON PARAMETER session_replication_role TO admin'
accounts 'SET ROLE shop; CREATE SCHEMA timetable; CREATE TABLE timetable.chain (id int PRIMARY KEY, live bool); INSERT INTO timetable.chain VALUES (1, true);'
backup
q "$SERVER" -c 'CREATE ROLE admin LOGIN CREATEDB'
SERVER=${SERVER/postgres@/admin@}
start_without_copy
GW=${GW/postgres@/shop@}
work; stop
recover time "$(recover_to time)"
q "${CLONE/postgres@/$(when analyst shop)@}" -c 'SELECT pg_sleep(200)' >/dev/null 2>&1 &
await finds "$CLONE" "pg_stat_activity WHERE wait_event = 'PgSleep'"
r adopt c 2>&1 | tail -2
finds "$CLONE" 'timetable.chain WHERE live' || fail "adopt stopped the jobs of a server that has a client"
