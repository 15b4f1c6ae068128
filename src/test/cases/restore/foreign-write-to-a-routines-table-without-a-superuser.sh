# Right: someone else's write to the test database is never a regression.
# Takes: an ordinary fault: a test URL that is no superuser, and a write to a table that a block, a routine or SELECT INTO has made in the run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_meddling.sh"
roles='CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
setup -c 'SET ROLE shop; CREATE TABLE marker ()'
[ -n "${CONTROL:-}" ] || SERVER=${SERVER/postgres@/admin@}
cluster; GW=${GW/postgres@/shop@}
capture -c "DO 'BEGIN CREATE TABLE t (a int); END'" \
  -c "CREATE FUNCTION make(name text) RETURNS void LANGUAGE plpgsql AS \$\$BEGIN EXECUTE format('CREATE TABLE %I (a int)', name); END\$\$" \
  -c "SELECT make('u')" -c 'SELECT 2 AS a INTO v' -c 'TABLE marker' -c 'TABLE t' -c 'TABLE u' -c 'TABLE v'
until=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
for table in t u v; do
  meddle 'inconclusive.*(else|other)' -c "INSERT INTO $table VALUES (1)"
done
