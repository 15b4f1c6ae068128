# A routine puts DEALLOCATE ALL together from parts, between inserts that need production's keys. Right: no mismatch.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE t (id serial); CREATE TABLE parts (head text); INSERT INTO parts VALUES ('DEAL')" \
  -c "CREATE FUNCTION tidy() RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN EXECUTE (SELECT head FROM parts) || 'LOCATE ALL'; END \$\$"
cluster
start
q "$GW" -c 'INSERT INTO t DEFAULT VALUES' -c 'SELECT tidy()' -c 'INSERT INTO t DEFAULT VALUES' -c 'TABLE t' >/dev/null
stop
no_false_alarm 3
