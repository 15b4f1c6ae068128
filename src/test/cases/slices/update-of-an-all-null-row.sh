# A table with REPLICA IDENTITY FULL has a row of nulls, such as a one-row table of marks that are not set yet, and a client updates it.
# A stretch or a slice then fails with "production's rows could not be applied: the row … is missing".
# Right: consistent, as when one column had a value (the control). Promise: L1, L7.
# Cause: test_decoding leaves nulls out of an old row, and RowKeys.before takes an empty old row for one whose key did not change.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
first="'2020-01-01'"
trigger eval first=NULL
setup -c "CREATE TABLE last_run (day date); ALTER TABLE last_run REPLICA IDENTITY FULL; INSERT INTO last_run VALUES ($first); CREATE TABLE marker ()"
capture -c "UPDATE last_run SET day = '2021-01-01'" -c 'TABLE marker' -c 'TABLE last_run'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
