# postgres-restore.md: if the test URL's user may not make an extension, "the restore warns and goes on". So pg_stat_statements stops no capture.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE admin LOGIN CREATEDB'; done
setup -c 'ALTER DATABASE app OWNER TO admin' -c 'SET ROLE admin' -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
trigger setup -c 'CREATE EXTENSION pg_stat_statements' -c 'GRANT EXECUTE ON FUNCTION pg_stat_statements_reset TO admin'
SERVER=${SERVER/postgres@/admin@}
cluster "${DIRECT/postgres@/admin@}"
capture -c 'INSERT INTO parcel VALUES (1)' -c 'TABLE parcel'
expect consistent
