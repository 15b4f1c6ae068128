# Someone changes a clone's rights, owners or rules, and it is upgraded before `adopt`. Right: each is refused, and the clone is adopted once all are undone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
rule='RULE note AS ON DELETE TO invite WHERE old.guest IN (1, 2) DO ALSO INSERT INTO gone SELECT i.id FROM invite i WHERE i.id = old.id'
setup -c 'CREATE ROLE clerk; CREATE TABLE invite (id serial PRIMARY KEY, guest int); CREATE TABLE gone (id int); CREATE SCHEMA old' \
  -c 'GRANT ALL ON invite TO clerk; GRANT SELECT (id) ON gone TO PUBLIC; GRANT USAGE ON SCHEMA old TO clerk' \
  -c "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE POLICY own ON gone TO clerk USING (true)" -c "CREATE $rule"
setup -c "CREATE FUNCTION label(information_schema.sql_identifier) RETURNS int LANGUAGE sql AS 'SELECT 1'" # That type's OID differs between versions.
backup; start_without_copy
q "$GW" -c 'TABLE gone' -c 'SET ROLE clerk' -c 'UPDATE invite SET guest = 1' >/dev/null
stop
recover time "$(recover_to time)"; upgrade
edit() { q "$CLONE" -v ON_ERROR_STOP=1 -c "$1" || fail "set-up: $1 failed"; }
while IFS='|' read -r change undo; do
  edit "$change"; refused 'the clone does not have' </dev/null; edit "$undo"
done <<SQL
REVOKE UPDATE ON invite FROM clerk|GRANT UPDATE ON invite TO clerk
ALTER FUNCTION one OWNER TO clerk|ALTER FUNCTION one OWNER TO postgres
ALTER POLICY own ON gone TO PUBLIC|ALTER POLICY own ON gone TO clerk
CREATE OR REPLACE RULE note AS ON DELETE TO invite DO INSTEAD NOTHING|CREATE OR REPLACE $rule
SQL
adopt
expect consistent
