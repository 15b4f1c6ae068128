# Production's URL leads to PgBouncer, and wal_level is logical. CONTROL=1 has no pooler.
# Right: `check` says so if a start can have no row changes, and that start is refused.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
pooler
url=$DIRECT; trigger eval 'url=$POOLER'
cluster "$url"
r check >"$W/check.log" 2>&1
r capture start c >"$W/start.log" 2>&1; code=$?
if [ -n "${CONTROL:-}" ]; then [ $code = 0 ] && ! grep -q pooler "$W/check.log"; else [ $code = 3 ] && grep -q 'row changes cannot be recorded' "$W/start.log" && grep -q 'leads to a pooler' "$W/check.log"; fi ||
  fail "check said: $(cat "$W/check.log"). The start: $(cat "$W/start.log")"
