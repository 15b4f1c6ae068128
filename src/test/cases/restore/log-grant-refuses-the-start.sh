# Neither URL's user is a superuser, and production's was granted pg_read_binary_file, as docs/guides/postgres.md asks. Right: the capture starts, and is `consistent`.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
trigger setup -c "${GRANT:-GRANT EXECUTE ON FUNCTION pg_read_binary_file(text, bigint, bigint) TO admin}"
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'INSERT INTO parcel VALUES (1)' -c 'TABLE parcel'
expect consistent
