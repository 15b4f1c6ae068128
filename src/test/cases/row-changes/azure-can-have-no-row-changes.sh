# On Azure's flexible server, max_slot_wal_keep_size is -1 and cannot be changed. Right: a capture has row changes there.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "-c wal_level=logical -c max_slot_wal_keep_size=$(when -1 1GB)"
setup -c 'CREATE ROLE admin LOGIN REPLICATION CREATEDB CREATEROLE IN ROLE pg_monitor' -c 'ALTER DATABASE app OWNER TO admin' \
  -c 'SET ROLE admin' -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
cluster "${DIRECT/postgres@/admin@}"
r capture start c --no-copy >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
q "$GW" -c 'INSERT INTO parcel VALUES (1)'; stop
r capture show c --json | jq -e .row_changes >/dev/null || fail "no row changes"
