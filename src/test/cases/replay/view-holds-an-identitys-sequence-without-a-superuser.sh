# A materialized view uses an identity's sequence, and the test URL's user is no superuser. Right: the replay is `consistent`.
# Cause: a replay makes that sequence anew, and only a superuser can edit the catalog instead. CONTROL=1 gives the URL one.
. "$CASES_LIB"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c "SET ROLE shop; CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int);
  CREATE MATERIALIZED VIEW step AS SELECT (pg_sequence_parameters('t_id_seq'::regclass::oid)).increment"
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
capture -c 'INSERT INTO t (n) VALUES (1) RETURNING id'
expect consistent
