# A client takes roles that own nothing and have no grant, as those that only policies and code ask about. The test server lacks them.
# Right: the restore is refused and names each, and no other role. Once they are there, the run is `consistent`.
# Promise: T5, B3.
# Cause: replay/Users asked only for the roles that log in or that the database depends on.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; role clerk
setup -c 'CREATE ROLE by_command; CREATE ROLE "By call"; CREATE ROLE by_code; CREATE ROLE earlier; CREATE ROLE asked; CREATE ROLE unused' \
  -c 'GRANT by_command, "By call", by_code, earlier, unused TO clerk; CREATE TABLE parcel ()' \
  -c "CREATE FUNCTION enter() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL ROLE by_code; END'"
clients <<'PY'
clerk = login('clerk')
run(clerk, 'SET ROLE earlier')
start()
run(clerk, 'SELECT current_user', 'SET ROLE by_command', 'SELECT current_user', 'SELECT enter()', "SELECT has_table_privilege('asked', 'parcel', 'SELECT')")
clerk.execute('SELECT set_config(%s, %s, false)', ['role', 'By call'])
PY
expect 'refused|regressions|inconclusive'
grep -q 'lacks the roles By call, asked, by_code, by_command, earlier:' "$W/run.json" "$W/run.log" || fail "$got, and the missing roles are not named"
q "$SERVER" -c 'CREATE ROLE by_command; CREATE ROLE "By call"; CREATE ROLE by_code; CREATE ROLE earlier; CREATE ROLE asked' \
  -c 'GRANT by_command, "By call", by_code, earlier TO clerk'
expect consistent
