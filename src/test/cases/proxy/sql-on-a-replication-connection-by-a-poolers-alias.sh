# A client connects with replication=database by a pooler's other name for the database, and runs two queries. Right: they are recorded, or the capture has a gap.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers; pooler "changes = host=127.0.0.1 port=$PP dbname=app"
cluster "$POOLER"; start
q "${GW/\/app//changes}$(trigger echo '?replication=database')" -c 'SELECT 1' -c 'SELECT 2' >/dev/null || fail "set-up: the client failed"
r capture stop c >/dev/null 2>&1
whole_or_refused 2
