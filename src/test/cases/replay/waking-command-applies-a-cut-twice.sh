# A command that wakes after `--resume` has taken its run leaves the test database alone, and each write takes effect once.
. "$CASES_LIB"
servers "-c wal_level=logical -c max_slot_wal_keep_size=256MB"
setup -c 'CREATE TABLE log (n int)'
{ repeat 30 'INSERT INTO log VALUES (@)'; echo 'SELECT pg_sleep(8); SELECT count(*) FROM log;'; } >"$W/load.sql"
capture -f "$W/load.sql"
r replay c --speed max --until 40 >"$W/first.log" 2>&1
grep -q -- '--resume$' "$W/first.log" || fail "set-up: $(tail -3 "$W/first.log")"
q "$SERVER" -c "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname ~ '^reprise'" >/dev/null
mkfifo "$W/said"
"$REPRISE" replay c --resume >/dev/null 2>"$W/said" &
old=$!
before_finish() { kill -9 $old; }
exec 7<"$W/said"
while read -r line <&7 && [[ $line != *'restored c into'* ]]; do :; done
kill -STOP $old || fail "set-up: the first command has ended"
wake() { await finds "$SERVER" "pg_stat_activity WHERE wait_event = 'PgSleep'"; kill -CONT $old; }
trigger wake &
(expect consistent --resume) >"$W/seen"
twice=$(q "$TGW" -c 'SELECT count(*) - count(DISTINCT n) FROM log')
[ "$twice" = 0 ] || fail "$twice writes took effect twice: $(jq -r '"\(.verdict), \(.mismatches) mismatches, \(.reason)"' "$W/run.json" | cut -c1-130)"
[ ! -s "$W/seen" ] || fail "$(cat "$W/seen"): $(jq -r .reason "$W/run.json")"
