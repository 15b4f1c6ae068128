# A table with no primary key has a GENERATED ALWAYS identity and REPLICA IDENTITY FULL, and a client updates a row. No slice or stretch of the capture can run:
# "column id can only be updated to DEFAULT".
# Right: consistent, as the whole replay is (the control). Promises L1 and L7.
# Cause: RollForward makes such updates with reprise.apply, which assigns every column, before StandIns has replaced the identity.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n int); ALTER TABLE t REPLICA IDENTITY FULL' \
  -c 'INSERT INTO t (n) VALUES (0); CREATE TABLE marker ()'
capture -c 'UPDATE t SET n = 1 WHERE id = 1' -c 'TABLE marker' -c 'TABLE t'
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
from=(--from "$cut")
[ -z "${CONTROL:-}" ] || from=()
expect consistent "${from[@]}"
