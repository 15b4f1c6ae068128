# A clone's unlogged tables get the rows that they had at the start, as a restore's do, whatever a CHECK says of them by now.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c "CREATE UNLOGGED TABLE login (id int PRIMARY KEY, expires timestamptz $(trigger echo 'CHECK (expires > now())'))" \
  -c "INSERT INTO login VALUES (1, now() + '1 second')"
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
adopt
expect consistent
