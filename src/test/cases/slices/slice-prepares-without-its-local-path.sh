# A session prepares a statement under SET LOCAL search_path, as for a tenant's schema, and runs it again after a cut. The stretch or slice ends at once:
# 'a session could not be brought across the cut: relation "t" does not exist'. The whole replay (the control) is consistent.
# Right: consistent, with the cut moved back if need be. Promise: L1, L7.
# Cause: SessionChanges repeats the PREPARE and leaves out the SET LOCAL, which it takes to be passing.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE SCHEMA tenant; CREATE TABLE tenant.t (n int); CREATE TABLE marker ()'
capture <<'SQL'
BEGIN; SET LOCAL search_path = tenant; PREPARE p AS SELECT * FROM t; EXECUTE p; COMMIT;
TABLE marker;
BEGIN; SET LOCAL search_path = tenant; EXECUTE p; COMMIT;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from="--from $cut"
[ -z "${CONTROL:-}" ] || from=
expect consistent $from
