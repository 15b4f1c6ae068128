# Beside captured schema changes, someone alters a default, changes a routine and changes it back, or revokes a right on a table that the capture
# grants another on. The test URL's user may make no event trigger.
# Right: `inconclusive` each time, though a changed routine answers otherwise. Promise R8.
. "$CASES_LIB"
fee() { echo "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT $1'"; }
roles='CREATE ROLE guest; CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB CREATEROLE IN ROLE shop'
servers; setup -c "$roles" -c 'ALTER DATABASE app OWNER TO shop'; q "$SERVER" -c "$roles"
q "${DIRECT/postgres@/shop@}" -c "$(fee 1)" -c 'CREATE TABLE t (a int DEFAULT 1); GRANT SELECT ON t TO guest'
SERVER=${SERVER/postgres@/admin@}; cluster "${DIRECT/postgres@/admin@}"; GW=${GW/admin@/shop@}
capture -c 'CREATE TABLE u ()' -c 'GRANT SELECT ON t TO PUBLIC' -c 'GRANT SELECT ON u TO guest' -c 'SELECT fee()'
for work in 'ALTER TABLE t ALTER a SET DEFAULT 2' "$(fee 3); $(fee 2)" 'REVOKE SELECT ON t FROM guest'; do
  change -c "$(fee 2)"
  expect inconclusive --until 1
  q "$TGW" -v ON_ERROR_STOP=1 -c "$work" || fail "set-up: $work"
  r replay c --resume --json >"$W/run.json" 2>"$W/run.log"
  jq -e '.verdict == "inconclusive" and (.reason | test("someone else"))' "$W/run.json" >/dev/null || missed+="[$work] "
done
[ -z "${missed:-}" ] || fail "unnoticed: $missed"
