# pg_upgrade 15 -> 18 itself breaks stored arrays of information_schema's types: a direct read fails too. So adopt is right to fail.
# Right: it names the table, which is what someone who tests an upgrade needs.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c "CREATE TABLE cols AS SELECT array_agg(column_name) FROM information_schema.columns WHERE table_name = 'account'"
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"; upgrade
r adopt c >"$W/adopt.log" 2>&1
grep -q 'cols' "$W/adopt.log" || fail "no table is named: $(tail -1 "$W/adopt.log")"
