# Production's URL leads to PgBouncer, and wal_level is logical. CONTROL=1 has no pooler.
# Right: `check` says so if a start then records no row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
r check >"$W/check.log" 2>&1
start
! grep 'row changes are not recorded' "$W/start.log" || grep -q 'row changes' "$W/check.log" || fail "check said: $(cat "$W/check.log")"
