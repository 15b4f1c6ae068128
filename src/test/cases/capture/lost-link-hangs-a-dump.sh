# A firewall forgets the connection of a start's pg_dump, and then the one by which a stop's guard lives. Neither end hears of it, and the command waits for ever.
# Right: it costs time, and the capture is `consistent`. Promise: "broken connections" in guarantees.md. CONTROL=1 loses nothing.
# Cause: nothing limited a wait for the server, since a scan may take hours.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_broken-links.sh"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
lossy_link
losing 'LOCK TABLE' start
q "$GW" -c 'INSERT INTO t VALUES (2)' -c 'TABLE t' >/dev/null
losing 'xid8::xid' stop
no_session_is_left
expect consistent
