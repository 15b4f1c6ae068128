# A change to an adopted clone's rights, owners or rules is refused after pg_upgrade too, since a replay would take it for production's.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE ROLE clerk; CREATE TABLE invite (id serial PRIMARY KEY, guest int); CREATE TABLE gone (id int); CREATE SCHEMA old' \
  -c 'GRANT ALL ON invite TO clerk; GRANT SELECT (id) ON gone TO PUBLIC; GRANT USAGE ON SCHEMA old TO clerk' \
  -c "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'; CREATE POLICY own ON gone TO clerk USING (true)" \
  -c 'CREATE RULE note AS ON DELETE TO invite WHERE old.guest IN (1, 2) DO ALSO INSERT INTO gone SELECT i.id FROM invite i WHERE i.id = old.id'
backup; start_without_copy
q "$GW" -c 'TABLE gone' >/dev/null
stop
recover time "$(recover_to time)"; adopt; upgrade
expect consistent
edit() { q "$CLONE" -v ON_ERROR_STOP=1 -c 'SET default_transaction_read_only = off' -c "$1" || fail "set-up: $1 failed"; }
while IFS='|' read -r change undo; do
  edit "$change"; expect refused </dev/null
  grep -q 'changed the schema of the adopted clone' "$W/run.json" || fail "$change was refused for another reason: $(jq -r .reason "$W/run.json")"
  edit "$undo"
done <<'SQL'
REVOKE UPDATE ON invite FROM clerk|GRANT UPDATE ON invite TO clerk
REVOKE EXECUTE ON FUNCTION one FROM PUBLIC|GRANT EXECUTE ON FUNCTION one TO PUBLIC
ALTER POLICY own ON gone TO PUBLIC|ALTER POLICY own ON gone TO clerk
CREATE OR REPLACE RULE note AS ON DELETE TO invite DO INSTEAD NOTHING|
SQL
