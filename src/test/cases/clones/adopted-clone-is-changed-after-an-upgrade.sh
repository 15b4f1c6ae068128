# A change to an adopted clone's own schema is refused after pg_upgrade too, since a replay would take it for production's.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c "CREATE TABLE invite (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), guest int CHECK (guest IN (1, 2)))" \
  -c 'CREATE VIEW guests AS SELECT i.guest FROM invite i'
backup; start_without_copy
q "$GW" -c 'INSERT INTO invite (guest) VALUES (1)' -c 'TABLE guests' >/dev/null
stop
recover time "$(recover_to time)"; adopt; upgrade
expect 'consistent|inconclusive'
q "$CLONE" -c 'SET default_transaction_read_only = off' -c 'ALTER TABLE invite ALTER id SET DEFAULT uuidv7()' || fail "set-up: the migration failed"
expect refused
grep -q 'changed the schema of the adopted clone' "$W/run.json" || fail "refused for another reason: $(jq -r .reason "$W/run.json")"
