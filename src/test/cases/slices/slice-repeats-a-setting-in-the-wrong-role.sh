# A session goes in and out of a role, and between two turns changes a setting that only its own user may. A later stretch or slice ends at once:
# "a session could not be brought across the cut: permission denied to set parameter".
# Right: consistent, as without the second turn (the control). Promise: L1, L7.
# Cause: SessionChange.History keeps only the last RESET ROLE, so the SET is repeated under the role that the first one had ended.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE north; CREATE ROLE south'; done
setup -c 'CREATE TABLE marker ()'
again='SELECT 1'
trigger eval "again='SET ROLE south; RESET ROLE'"
capture -c 'SET ROLE north' -c 'RESET ROLE' -c 'SET log_min_duration_statement = 1000' -c "$again" -c 'TABLE marker'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent --from "$cut"
