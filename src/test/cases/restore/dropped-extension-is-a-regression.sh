# Right: a migration in which the application's user drops a trusted extension that it made gives no mismatch on an unchanged server.
# Takes: plain use, with an application user who is no superuser.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE shop LOGIN SUPERUSER'; trigger q "$url" -c 'ALTER ROLE shop NOSUPERUSER'; done
setup -c 'ALTER DATABASE app OWNER TO shop' -c 'SET ROLE shop' -c 'CREATE EXTENSION pgcrypto; CREATE TABLE migration (version int PRIMARY KEY)'
cluster; start
q "${GW/postgres@/shop@}" -v ON_ERROR_STOP=1 -1 -c 'DROP EXTENSION pgcrypto' -c 'INSERT INTO migration VALUES (1)' || fail "set-up: the migration failed"
stop
expect 'consistent|inconclusive'
