# The test server stands still while pg_restore waits for it.
# Right: the replay gives up after two minutes, and says why.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_standstill.sh"
servers
setup -c "CREATE TABLE doc (body text); INSERT INTO doc VALUES ('cats')"
relay_to "$TP"; SERVER=$relayed
capture -c 'TABLE doc'
replay_until_frozen 'CREATE TABLE \S*doc'
