# A session changes its user several times, and as one of them takes a role. A later stretch or slice ends at once:
# "a session could not be brought across the cut: permission denied to set role".
# Right: consistent, as without the last turn (the control). Promise: L1, L7.
# Cause: SessionChange.History kept only the last change to that user, so the SET ROLE was repeated as an earlier one.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE north; CREATE ROLE south; CREATE ROLE clerk ROLE south'; done
setup -c 'CREATE TABLE marker (); GRANT SELECT ON marker TO PUBLIC'
again='SELECT 1'
trigger eval "again='SET SESSION AUTHORIZATION south'"
capture -c 'SET SESSION AUTHORIZATION north' -c 'SET SESSION AUTHORIZATION south' -c 'SET ROLE clerk' -c "$again" -c 'SELECT current_user, count(*) FROM marker'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
