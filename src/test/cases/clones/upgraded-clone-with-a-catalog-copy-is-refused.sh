# Right: an untouched clone is adopted after pg_upgrade ("before or after", docs/postgres-clones.md; PR13).
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
trigger setup -c "CREATE TABLE old_grants AS SELECT grantee, table_name, privilege_type FROM information_schema.role_table_grants WHERE table_schema = 'public'"
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"; upgrade
adopt; expect consistent
