# Production's URL leads to PgBouncer, and wal_level is logical. CONTROL=1 has no pooler.
# Right: `check` says so if a start then records no row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
r check >"$W/check.log" 2>&1
start
if [ -n "${CONTROL:-}" ]; then ! grep -q pooler "$W/check.log"; else grep -q 'row changes are not recorded' "$W/start.log" && grep -q 'leads to a pooler' "$W/check.log"; fi ||
  fail "check said: $(cat "$W/check.log"). The start: $(cat "$W/start.log")"
