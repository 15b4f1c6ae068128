# Adopt takes an untouched clone after pg_upgrade.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
trigger setup -c 'CREATE TABLE "system_user" (id int PRIMARY KEY)'
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
upgrade
adopt
expect consistent
