# A trusted extension ships rows in a table that takes users' rows too, as PostGIS does. The test URL's user may create it, but not write to that table.
# Right: the capture replays, since production has added no row there.
. "$CASES_LIB"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
before_start() {
  mkdir "$W/extension"
  printf "default_version = '1'\ntrusted = true\n" >"$W/extension/units.control"
  echo "CREATE TABLE unit (id int PRIMARY KEY); INSERT INTO unit VALUES (1); GRANT SELECT ON unit TO PUBLIC;
    SELECT pg_extension_config_dump('unit', 'WHERE id > 1')" >"$W/extension/units--1.sql"
  chmod -R a+rX "$W/extension"
  for server in production test; do echo "extension_control_path = '\$system:$W'" >>"$W/$server/postgresql.conf"; done
}
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE admin LOGIN CREATEDB'; done
setup -c 'ALTER DATABASE app OWNER TO admin' -c 'SET ROLE admin' -c 'CREATE EXTENSION units'
SERVER=${SERVER/postgres@/admin@}
cluster "${DIRECT/postgres@/admin@}"
capture -c 'TABLE unit'
expect consistent
