# A database has a publication FOR ALL TABLES, and clients only add to a table with no key. No slice or stretch past the first such row can run:
# "cannot delete from table because it does not have a replica identity and publishes deletes".
# Right: consistent, as the whole replay is (the control). Promises L1 and L7.
# Cause: NetChanges.applyTo sends its DELETE even if no row is to go, and the server checks the replica identity before it looks for rows.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE log (n int); CREATE TABLE marker (); CREATE PUBLICATION everything FOR ALL TABLES'
capture -c 'INSERT INTO log VALUES (1)' -c 'TABLE marker' -c 'TABLE log'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
