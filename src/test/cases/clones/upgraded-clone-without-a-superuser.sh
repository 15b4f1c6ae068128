# A clone goes through pg_upgrade from 15 to 18, and a user who is no superuser adopts it and replays on it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE ROLE shop LOGIN; CREATE ROLE admin LOGIN CREATEDB IN ROLE shop; ALTER DATABASE app OWNER TO shop'
accounts 'SET ROLE shop;'
backup; busy
q "$SERVER" -c 'CREATE ROLE admin LOGIN CREATEDB'
SERVER=${SERVER/postgres@/admin@}
start_without_copy; calm
GW=${GW/postgres@/shop@} TGW=${TGW/postgres@/admin@}
work; stop
recover time "$(recover_to time)"
upgrade
refused 'GRANT SET ON PARAMETER'
q "$CLONE" -c 'GRANT SET ON PARAMETER session_replication_role TO admin'
adopt
jq -e '.commits_applied > 0' "$W/adopt.json" >/dev/null || fail "no top-up"
expect_consistent_once_upgraded
jq -e '.reason | contains("Not compared") | not' "$W/run.json" >/dev/null || fail "not all was compared: $(jq .reason "$W/run.json")"
