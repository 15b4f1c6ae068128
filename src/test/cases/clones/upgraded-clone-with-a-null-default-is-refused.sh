# An untouched clone is adopted after pg_upgrade.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
accounts 'CREATE TABLE contact (id int PRIMARY KEY, street varchar(255) DEFAULT NULL);'
trigger setup -c 'ALTER TABLE contact ALTER street TYPE varchar'
backup; start_without_copy; work; stop
recover time "$(recover_to time)"; upgrade
adopt; expect consistent
