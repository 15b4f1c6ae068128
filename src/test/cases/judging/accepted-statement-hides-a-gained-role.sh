# A user has one more role on the test server from before the restore, and an accepted statement that was denied now succeeds.
# Right: that is not `consistent`, and the verdict names the role.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN; CREATE ROLE payroll'; done
setup -c 'CREATE TABLE pay (n int); INSERT INTO pay VALUES (1); GRANT SELECT ON pay TO payroll' \
  -c "CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM pay); EXCEPTION WHEN insufficient_privilege THEN RETURN 0; END'"
cluster; start; q "${GW/postgres@/clerk@}" -c 'SELECT peek() + random()' >/dev/null || fail "set-up: the client failed"; stop
passes
trigger q "$SERVER" -c 'GRANT payroll TO clerk'
any $ACCEPT
[ "$got" = "$(when inconclusive consistent)" ] || fail "$got, with a role that production's user lacked"
trigger grep -q 'clerk is a member of payroll' "$W/run.json" || fail "the verdict does not name the role"
