# Production's URL may not read the server's files, so the slot's guard runs in a WAL sender. The reader's connection is reset.
# Right: the gateway reads on from the spare, a bypassing write is applied as rows, and the stop leaves no sender.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN REPLICATION'; done
setup -c 'ALTER DATABASE app OWNER TO shop; CREATE TABLE t (n int PRIMARY KEY); ALTER TABLE t OWNER TO shop'
cluster "${DIRECT/postgres@/shop@}"; start
await activity "backend_type = 'walsender' AND application_name LIKE '% guard'"
await finds "$DIRECT" "pg_stat_replication WHERE state <> 'startup'"
q "$DIRECT" -c "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE state <> 'startup'" | grep -qx t || fail "set-up: no reader was ended"
setup -c 'INSERT INTO t VALUES (1)'
q "${GW/postgres@/shop@}" -c 'TABLE t' >/dev/null
stop
no_sender() { [ "$(q "$DIRECT" -c 'SELECT count(*) FROM pg_stat_replication')" = 0 ]; }
await no_sender
expect consistent
