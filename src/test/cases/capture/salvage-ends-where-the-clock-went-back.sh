# Class: WRONG-ANSWER
# Production's clock is set back, clients go on, and it is put right again. Their requests then have times from before earlier ones.
# Right: the salvage has the requests from before that, and no others.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_salvage.sh"
servers
fake_clock '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c "$TABLES"
cluster
start_g
q "$GW" -c 'SELECT pg_sleep(6)' >/dev/null
serve "$GW"
await confirmed 31
set_clock -5
serve "$GW"
set_clock +0
stop_g disorder
salvage
holds c '.sessions == 2 and .requests > 50 and (.caveats | tostring | test("gateway") | not)'
verdict consistent
