# Adopt turns off pg_timetable's jobs, and takes the untouched clone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c 'CREATE SCHEMA timetable; CREATE TABLE timetable.chain (chain_id bigserial PRIMARY KEY, chain_name text, live bool DEFAULT false)' \
  -c "INSERT INTO timetable.chain (chain_name) VALUES ('nightly')"
trigger setup -c 'UPDATE timetable.chain SET live = true'
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
adopt
expect consistent
