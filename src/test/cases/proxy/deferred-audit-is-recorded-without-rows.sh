# As deferred-audit-is-recorded, with the default wal_level.
LOGGING=
. "${CASES_LIB%/*}/proxy/deferred-audit-is-recorded.sh"
